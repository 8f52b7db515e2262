# Column attributes, generated index names and index order
CREATE TABLE parent (id INT PRIMARY KEY, code VARCHAR(10) COLLATE utf8mb4_bin, label VARCHAR(5) CHARSET latin1, KEY (code), KEY (code, label))
SHOW CREATE TABLE parent
CREATE TABLE wide (id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY, a INT DEFAULT 5, b TEXT, c TIMESTAMP, d TIMESTAMP(3) NOT NULL DEFAULT NOW(3) ON UPDATE NOW(3), e BIT(3) DEFAULT b'101', f VARBINARY(4) DEFAULT 'ab', g JSON, j CHAR(36) DEFAULT (uuid()), k ENUM('a','b') NOT NULL COMMENT 'it''s', l DECIMAL(5,2) DEFAULT -1.5 INVISIBLE, m FLOAT, n DOUBLE, o YEAR, p INT, q BLOB, r BINARY(2) DEFAULT 0xff01, s TIME(2), t BOOL DEFAULT TRUE, u DATE DEFAULT '2030-1-2', KEY (a DESC, b(4)) COMMENT 'hi' INVISIBLE, UNIQUE (j), UNIQUE (k), FOREIGN KEY (p) REFERENCES parent (id) ON DELETE RESTRICT) AUTO_INCREMENT=7 COMMENT='x'
SHOW CREATE TABLE wide
SHOW FULL COLUMNS FROM wide
SELECT column_name, data_type, character_maximum_length, character_octet_length, numeric_precision, numeric_scale, datetime_precision FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'wide' ORDER BY ordinal_position
INSERT INTO wide (k) VALUES ('b')
SELECT id, a, l, t, u FROM wide
CREATE TABLE collated (a VARCHAR(3), b TEXT CHARSET latin1) COLLATE utf8mb4_bin
SHOW CREATE TABLE collated
# Invalid definitions
CREATE TABLE parent (id INT)
CREATE TABLE IF NOT EXISTS parent (id INT)
SHOW WARNINGS
CREATE TABLE missing.t (id INT)
CREATE TABLE information_schema.t (id INT)
CREATE TABLE t (a INT, A INT)
CREATE TABLE t (`a ` INT)
CREATE TABLE t (a INT INVISIBLE)
CREATE TABLE t (a INT PRIMARY KEY, b INT PRIMARY KEY)
CREATE TABLE t (a INT NULL, PRIMARY KEY (a))
CREATE TABLE t (a INT, KEY k (a), KEY K (a))
CREATE TABLE t (a INT, KEY (b))
CREATE TABLE t (a INT, KEY (a, a))
CREATE TABLE t (a INT, KEY `primary` (a))
CREATE TABLE t (a INT, KEY (a(2)))
CREATE TABLE t (a TEXT, KEY (a))
CREATE TABLE t (a JSON, KEY (a))
CREATE TABLE t (a VARCHAR(769), KEY (a))
CREATE TABLE t (a INT AUTO_INCREMENT)
CREATE TABLE t (a CHAR(3) AUTO_INCREMENT PRIMARY KEY)
CREATE TABLE t (a INT DEFAULT 'x')
CREATE TABLE t (a TINYINT DEFAULT 300)
CREATE TABLE t (a INT NOT NULL DEFAULT NULL)
CREATE TABLE t (a TEXT DEFAULT 'x')
CREATE TABLE t (a DATETIME(3) DEFAULT NOW())
CREATE TABLE t (a INT ON UPDATE NOW())
CREATE TABLE t (a INT, b INT AS (c))
CREATE TABLE t (a INT AS (b), b INT AS (1))
CREATE TABLE t (a INT AUTO_INCREMENT PRIMARY KEY, b INT AS (a))
CREATE TABLE t (a INT, CHECK (b > 0))
CREATE TABLE t (a INT, b INT CHECK (a > 0))
CREATE TABLE t (a INT, CHECK (a > @x))
CREATE TABLE t (a INT AUTO_INCREMENT PRIMARY KEY, CHECK (a > 0))
CREATE TABLE t (a INT, CONSTRAINT c CHECK (a > 0), CONSTRAINT c CHECK (a > 1))
# LIKE copies indexes and checks but no foreign keys
CREATE TABLE original (id INT AUTO_INCREMENT PRIMARY KEY, p INT, n INT CHECK (n > 0), FOREIGN KEY (p) REFERENCES parent (id)) AUTO_INCREMENT=50
CREATE TABLE copied LIKE original
INSERT INTO copied (p, n) VALUES (9, 0)
SELECT constraint_name, constraint_type FROM information_schema.table_constraints WHERE table_schema = DATABASE() AND table_name = 'copied' ORDER BY 2
# AS SELECT
INSERT INTO parent VALUES (1, 'a', 'x'), (2, 'b', 'x')
CREATE TABLE selected (extra INT, label VARCHAR(9)) AS SELECT id, label, code, 'abc' AS s, NULL AS n FROM parent
SHOW FULL COLUMNS FROM selected
SELECT * FROM selected ORDER BY id
CREATE TABLE failed (UNIQUE (label)) AS SELECT label FROM parent
SELECT * FROM failed
# DROP, TRUNCATE and RENAME are atomic
DROP TABLE selected, missing
SELECT COUNT(*) FROM selected
DROP TABLE IF EXISTS selected, missing
SELECT COUNT(*) FROM selected
INSERT INTO original (n) VALUES (1)
TRUNCATE TABLE original
INSERT INTO original (n) VALUES (2)
RENAME TABLE original TO swap, copied TO original, swap TO copied
SELECT * FROM copied
RENAME TABLE copied TO other, original TO parent
SELECT * FROM other
SELECT table_name, constraint_name FROM information_schema.table_constraints WHERE table_schema = DATABASE() AND constraint_type IN ('CHECK', 'FOREIGN KEY') ORDER BY 1, 2
