# The common cases of forms that the grammars omit because MySQL has a defect in a rarer case.
CREATE TABLE t (id INT PRIMARY KEY, k INT, s VARCHAR(12), l VARCHAR(12) COLLATE latin1_swedish_ci, d DECIMAL(9,4), ts DATETIME(3), UNIQUE (k))
INSERT INTO t VALUES (1, 1, '1', 'é', -0.5, '2024-01-02 03:04:05'), (2, NULL, '2.5', '-3x', 0.5, '2024-01-02 03:04:05.5')
INSERT INTO t VALUES (3, -3, 'é', ' 1', 2.5, NULL), (4, 4, NULL, '', 99.995, '2024-01-03'), (5, 0, '-3x', NULL, NULL, '2024-01-02')
CREATE TABLE u (id INT PRIMARY KEY, k INT, s VARCHAR(12))
INSERT INTO u VALUES (1, 1, 'a'), (2, 1, 'b'), (3, NULL, 'c'), (4, 4, NULL)

SELECT id, MD5(s), SHA1(s), SHA2(s, 256), MD5(l), SHA1(l), SHA2(l, 256), MD5('é'), SHA2(UPPER(l), 256) FROM t
SELECT id, s = 1, s < 2.5, s >= -3e0, s != k, s <=> d, l = 1, l <= d, l <=> k, '2.5' = d FROM t
SELECT id, NULLIF(1, k), NULLIF(2.5, d), NULLIF(k + 1, id), NULLIF(ABS(d), ABS(k)), NULLIF(1, 1.0) FROM t
SELECT id, d BETWEEN -0.5 AND 2.5, k BETWEEN 0.5 AND 3.14159, d NOT BETWEEN 0.125e0 AND 99.995, d < -0.5, d = -0.5, k > -0.5 FROM t
SELECT id, ts = '2024-01-02 03:04:05', ts <=> '2024-01-02 03:04:05.5' FROM t
SELECT t.id, u.id FROM t LEFT JOIN u ON u.k = t.k AND t.ts = '2024-01-02 03:04:05'
SELECT t.id, GROUP_CONCAT(u.s ORDER BY u.id DESC), GROUP_CONCAT(DISTINCT u.k), MAX(u.k) - MIN(u.id) FROM t LEFT JOIN u ON u.k = t.k GROUP BY t.id
SELECT * FROM (SELECT k FROM t EXCEPT SELECT k FROM u) x
SELECT * FROM (SELECT k FROM t INTERSECT SELECT k FROM u) x

INSERT INTO t (id, k) VALUES (1, 9), (6, 4) ON DUPLICATE KEY UPDATE s = '1'
INSERT INTO t (id) VALUES (1), (3) ON DUPLICATE KEY UPDATE s = UPPER(s)
INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE id = 2
INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE k = 4
INSERT INTO t (id) VALUES (1), (1) ON DUPLICATE KEY UPDATE id = 8
INSERT INTO t (id) VALUES (3), (4) ON DUPLICATE KEY UPDATE k = NULL, d = DEFAULT
SELECT * FROM t
