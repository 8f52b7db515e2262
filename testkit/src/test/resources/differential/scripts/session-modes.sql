# Time zones, sql_mode, prepared parameters and the types that CREATE TABLE ... SELECT derives.
CREATE TABLE times (id INT PRIMARY KEY, ts TIMESTAMP(3) NULL, dt DATETIME, d DATE, KEY (ts), KEY (d))
INSERT INTO times VALUES (1, '2024-01-01 00:30:00.5', '2024-01-01 00:30:00', '2024-01-01')
SET time_zone = '-08:00'
SELECT ts, dt, UNIX_TIMESTAMP(ts), UNIX_TIMESTAMP(dt), ts < dt, DATE(ts), ts + INTERVAL 1 DAY, JSON_ARRAY(ts) FROM times WHERE ts = '2023-12-31 14:30:00.5'
SELECT id FROM times WHERE ts > '1000-01-01' AND ts < '9999-12-31 23:59:59' AND ts > 0 AND ts <= NOW()
SELECT id FROM times WHERE d LIKE '2024-01%' AND dt IN ('2024-01-01 00:30', '2024-01-02') AND d BETWEEN dt - INTERVAL 1 DAY AND dt
SET time_zone = '+15:00'
UPDATE times SET id = id / 0
UPDATE times SET id = 2 WHERE id = 'x'
DELETE FROM times WHERE d = 'x'
INSERT INTO times (id, d) VALUES (2, STR_TO_DATE('x', '%Y'))
SET sql_mode = ''
INSERT INTO times VALUES (2, '0000-00-00 00:00:00', 0, '0000-00-00'), (3, 'x', '2023-02-30', '')
SELECT *, YEAR(d) + 0, d + 0, DAYNAME(d), DATE_FORMAT(dt, '%Y/%m'), d + INTERVAL 1 DAY, UNIX_TIMESTAMP(ts), DATEDIFF(d, dt) FROM times ORDER BY d, id
SELECT id FROM times WHERE d = '0000-00-00' AND ts = '0000-00-00 00:00:00' AND dt = 0 AND ts = dt
SELECT id FROM times WHERE ts < '2000-01-01'
SET sql_mode = DEFAULT
SELECT id, d, d > '2000-01-01' FROM times

PREPARE p FROM 'SELECT id, ? + 1, CONCAT(?, id) FROM times WHERE id = ? AND d >= ? LIMIT ?'
SET @one = 1, @text = '1', @date = '2024-01-01'
EXECUTE p USING @one, @text, @text, @date, @one

CREATE TABLE source (i INT NOT NULL, u TINYINT UNSIGNED, d DECIMAL(8,2), f FLOAT(7,2), s VARCHAR(10) NOT NULL, e ENUM('a', 'bb'), b BIT(3), flag BOOL)
INSERT INTO source VALUES (1, 2, 3.5, 1.255, 'x', 2, 5, TRUE), (2, NULL, -1, 2, 'Y', 'a', 0, FALSE)
SELECT f * 2, f + d, f / 3, SUM(f), AVG(f), e + 0, e = 2, b + 1, IF(b, 1, 0), MAX(b) + 0, MAX(flag), COALESCE(flag, 0), NOT b FROM source GROUP BY f, d, e, b, flag
SELECT GROUP_CONCAT(DISTINCT d), COUNT(DISTINCT flag), SUM(b), SUM(s), JSON_ARRAY(MIN(flag), COUNT(*)) FROM source
SET group_concat_max_len = 5
SELECT GROUP_CONCAT('éé', i) FROM source
CREATE TABLE derived AS SELECT i + 1 a, d * d b, d / i c, CONCAT(s, i) d, LEFT(s, 3) e, 1.50 f, 'abc' g, CURDATE() h, ROUND(d, 1) i, IFNULL(u, d) j, NULL n FROM source
SELECT column_name, column_type FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'derived'

CREATE TABLE names (general VARCHAR(9) COLLATE utf8mb4_general_ci UNIQUE, uca VARCHAR(9) COLLATE utf8mb4_unicode_ci UNIQUE, modern VARCHAR(9) UNIQUE)
INSERT IGNORE INTO names (general) VALUES ('a'), ('A '), ('ä'), ('ß'), ('s'), ('ss'), ('æ'), ('ae'), ('ø'), ('o'), ('й'), ('и'), ('ё'), ('е'), ('ı'), ('i'), ('ł'), ('l'), ('か'), ('が'), ('カ'), ('中'), ('a\t'), ('_'), ('1')
INSERT IGNORE INTO names (uca) SELECT general FROM names WHERE general IS NOT NULL ORDER BY general
INSERT IGNORE INTO names (modern) SELECT general FROM names WHERE general IS NOT NULL ORDER BY general
SELECT general FROM names WHERE general > '' ORDER BY general
SELECT uca FROM names WHERE uca > '' ORDER BY uca
SELECT modern FROM names WHERE modern > '' ORDER BY modern
SELECT 1 FROM names WHERE general = uca
SELECT CONCAT(general, uca), COALESCE(general, uca) FROM names WHERE general = 'a'
