CREATE TABLE t (id INT PRIMARY KEY, a INT, b VARCHAR(10), KEY ab (a, b));
INSERT INTO t VALUES (1, 10, '7'), (2, 10, '08'), (3, NULL, NULL);

-- An added column keeps its first default in old rows
ALTER TABLE t ADD c INT DEFAULT 4 FIRST, ADD d VARCHAR(3) NOT NULL AFTER id, ADD e ENUM('x','y') NOT NULL;
ALTER TABLE t ALTER c SET DEFAULT 5;
INSERT INTO t (id, d) VALUES (4, 'new');
SELECT * FROM t ORDER BY id;

-- A column that is dropped and added again has no old values
ALTER TABLE t DROP d, DROP c;
ALTER TABLE t ADD d VARCHAR(3);
SELECT * FROM t ORDER BY id;
ALTER TABLE t ADD f INT DEFAULT 3, ADD INDEX (f, a), DROP d;
SELECT id FROM t FORCE INDEX (f) WHERE f = 3 AND a = 10 ORDER BY id;

-- Names refer to the columns before the statement
ALTER TABLE t RENAME COLUMN a TO b, RENAME COLUMN b TO a;
SHOW CREATE TABLE t;
ALTER TABLE t CHANGE b a BIGINT, CHANGE a b VARCHAR(20), DROP f;
SHOW CREATE TABLE t;
SELECT id FROM t FORCE INDEX (f) WHERE a = 10 ORDER BY id;

-- A failed statement changes nothing
ALTER TABLE t ADD g INT, ADD UNIQUE (a);
ALTER TABLE t ADD g INT, MODIFY a BIGINT NOT NULL;
ALTER TABLE t ADD g INT, ADD CHECK (a > 10);
ALTER TABLE t ADD g INT, MODIFY b DATE;
ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (e);
SELECT * FROM t ORDER BY id;

-- Rebuilds
ALTER TABLE t MODIFY b INT, MODIFY e ENUM('w','x');
SELECT id, b, e, e + 0 FROM t FORCE INDEX (ab) WHERE a = 10 AND b > 7;
ALTER TABLE t ADD total BIGINT AS (a + b) STORED, ADD INDEX (total), ADD twice INT DEFAULT (id * 2);
SELECT id, total, twice FROM t ORDER BY total, id;
ALTER TABLE t DROP a;
ALTER TABLE t DROP PRIMARY KEY, DROP total, DROP twice;
INSERT INTO t (id, e) VALUES (1, 'w');
ALTER TABLE t ADD PRIMARY KEY (id);
ALTER TABLE t ADD serial_number INT AUTO_INCREMENT PRIMARY KEY FIRST;
SELECT * FROM t ORDER BY serial_number;
ALTER TABLE t AUTO_INCREMENT = 2;
INSERT INTO t (id, e) VALUES (6, 'w');
ALTER TABLE t AUTO_INCREMENT = 100;
INSERT INTO t (id, e) VALUES (7, 'w');
SELECT serial_number, id FROM t WHERE id > 5 ORDER BY id;
CREATE TABLE dumped (id INT NOT NULL, name VARCHAR(9), body TEXT) CHARSET latin1 COLLATE latin1_bin;
INSERT INTO dumped VALUES (5, 'a', 'é'), (9, 'A', NULL);
ALTER TABLE dumped ADD PRIMARY KEY (id), ADD UNIQUE (name);
ALTER TABLE dumped MODIFY id INT NOT NULL AUTO_INCREMENT, AUTO_INCREMENT = 3;
INSERT INTO dumped (name) VALUES ('b');
ALTER TABLE dumped CONVERT TO CHARACTER SET utf8mb4;
ALTER TABLE dumped DROP INDEX name, CONVERT TO CHARACTER SET utf8mb4;
SELECT id, name = 'a', HEX(body) FROM dumped ORDER BY id;
SHOW FULL COLUMNS FROM dumped;

-- Checks
CREATE TABLE checked (a INT, b INT, CONSTRAINT ordered CHECK (a < b) NOT ENFORCED, CHECK (b > 0));
INSERT INTO checked VALUES (2, 1);
ALTER TABLE checked ALTER CHECK ordered ENFORCED;
UPDATE checked SET a = NULL;
ALTER TABLE checked ALTER CHECK ordered ENFORCED;
UPDATE checked SET a = 5;
ALTER TABLE checked DROP b;
ALTER TABLE checked RENAME COLUMN a TO c;
ALTER TABLE checked DROP CONSTRAINT ordered, DROP b;
SHOW CREATE TABLE checked;

-- Index attributes, and RENAME TO with an index build
ALTER TABLE checked ADD INDEX first_name (a), RENAME TO renamed;
ALTER TABLE renamed RENAME INDEX first_name TO second_name;
ALTER TABLE renamed ALTER INDEX second_name INVISIBLE, COMMENT 'text';
SHOW CREATE TABLE renamed;

-- Unknown objects
ALTER TABLE checked ADD b INT;
ALTER TABLE renamed DROP a;
ALTER TABLE renamed DROP missing;
ALTER TABLE renamed MODIFY missing INT;
ALTER TABLE renamed ADD b INT AFTER missing;
ALTER TABLE renamed ADD A INT;
DROP INDEX missing ON renamed;
ALTER TABLE renamed DROP PRIMARY KEY;
ALTER TABLE renamed DROP FOREIGN KEY missing;
ALTER TABLE renamed DROP CHECK missing;
ALTER TABLE renamed DROP CONSTRAINT missing;
ALTER TABLE renamed RENAME INDEX missing TO other;
