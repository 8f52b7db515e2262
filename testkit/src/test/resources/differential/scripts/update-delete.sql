CREATE TABLE t (id INT PRIMARY KEY, a INT NOT NULL DEFAULT 5, b INT, s VARCHAR(4), UNIQUE (s), KEY (a))
CREATE TABLE u (id INT PRIMARY KEY, t_id INT, v INT)
INSERT INTO t VALUES (1, 1, 1, 'a'), (2, 2, 2, 'b'), (3, 3, NULL, NULL), (4, 4, 4, 'd')
INSERT INTO u VALUES (1, 1, 10), (2, 1, 10), (3, 2, 30), (4, 9, 40)
UPDATE t SET a = a + 10 WHERE a > 1
UPDATE t SET a = a + 1, b = a, a = a + 1
UPDATE t SET id = id + 1
UPDATE t SET id = id + 1 ORDER BY id DESC
UPDATE t SET id = id - 1 ORDER BY id
UPDATE t SET s = UPPER(s)
UPDATE t SET s = 'a' WHERE id = 2
UPDATE IGNORE t SET s = 'x', b = 0 ORDER BY id
UPDATE t SET a = NULL
UPDATE IGNORE t SET a = NULL, s = 'too long' WHERE id = 4
SHOW WARNINGS
UPDATE t SET a = DEFAULT ORDER BY b DESC, id LIMIT 1
UPDATE t SET b = b
UPDATE t SET b = 1 LIMIT 0
UPDATE t SET missing = 1
UPDATE t SET b = (SELECT SUM(v) FROM u WHERE t_id = t.id)
SELECT * FROM t
SELECT id, a FROM t FORCE INDEX (a) WHERE a >= 0
UPDATE t JOIN u ON u.t_id = t.id SET t.a = t.a + u.v
UPDATE t LEFT JOIN u ON u.t_id = t.id SET t.b = 7, u.v = u.v + 1
UPDATE t, (SELECT t_id, COUNT(*) c FROM u GROUP BY t_id) g SET b = c WHERE g.t_id = t.id
UPDATE t x JOIN t y ON y.id = x.id + 1 SET x.b = y.a
UPDATE t, (SELECT 1 c) g SET c = 2
UPDATE t, u SET id = 1
UPDATE t, u SET b = 1 LIMIT 1
WITH c AS (SELECT 4 id) UPDATE t SET b = 44 WHERE id IN (SELECT id FROM c)
SELECT * FROM t
SELECT * FROM u
BEGIN
UPDATE t SET a = 100 WHERE id = 1
UPDATE t SET a = 2147483645 + id ORDER BY id
COMMIT
SELECT * FROM t
DELETE u FROM u LEFT JOIN t ON t.id = u.t_id WHERE t.id IS NULL
DELETE x FROM t
DELETE t, t FROM t
DELETE t, u FROM t JOIN u ON u.t_id = t.id WHERE t.id = 1
DELETE FROM x USING t x JOIN t y ON y.id = x.id + 2
DELETE FROM t ORDER BY id DESC LIMIT 1
DELETE FROM u WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.id = u.t_id)
SELECT * FROM t
SELECT * FROM u
CREATE TABLE rules (id INT PRIMARY KEY, a INT, b INT AS (a * 2), c INT AS (b + 1) STORED UNIQUE, CHECK (c < 100), changed DATETIME DEFAULT '2001-01-01' ON UPDATE CURRENT_TIMESTAMP, created TIMESTAMP(3) DEFAULT CURRENT_TIMESTAMP(3))
INSERT INTO rules (id, a) VALUES (1, 1), (2, 2), (3, NULL), (4, 4)
INSERT INTO rules (id, a) VALUES (5, 50)
INSERT INTO rules (id, b) VALUES (5, 5)
INSERT IGNORE INTO rules (id, a, b) VALUES (5, 50, DEFAULT), (6, 6, DEFAULT)
SHOW WARNINGS
UPDATE rules SET a = 2 WHERE id = 1
UPDATE rules SET a = a + 60 WHERE id = 1
UPDATE rules SET c = 1
UPDATE IGNORE rules SET a = a * 10 WHERE id IN (1, 6)
UPDATE rules SET a = 2 WHERE id = 2
UPDATE rules SET a = 9, changed = changed WHERE id = 4
SELECT id, a, b, c, changed > '2002-01-01', created > '2002-01-01' FROM rules
