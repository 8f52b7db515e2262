CREATE TABLE seat (id INT NOT NULL, label VARCHAR(9), UNIQUE (id), KEY by_label (label(3) DESC, id)) COMMENT 'seats'
INSERT INTO seat VALUES (1, 'a')
# Views
CREATE VIEW all_seats AS SELECT * FROM seat
CREATE VIEW all_seats AS SELECT 1
CREATE VIEW invalid (a, b) AS SELECT 1
CREATE VIEW invalid AS SELECT id, id FROM seat
CREATE VIEW invalid AS SELECT * FROM missing
CREATE VIEW invalid AS SELECT @a
CREATE OR REPLACE VIEW seat AS SELECT 1
CREATE OR REPLACE SQL SECURITY INVOKER VIEW labels (name) AS SELECT id FROM seat
ALTER SQL SECURITY INVOKER VIEW labels (name) AS SELECT label FROM seat
ALTER TABLE seat ADD price INT FIRST
SELECT * FROM all_seats
DESCRIBE labels
SHOW FULL TABLES
SHOW FULL TABLES WHERE Table_type = 'VIEW'
SHOW TABLES LIKE 's_a%'
SELECT table_name, check_option, security_type FROM information_schema.views WHERE table_schema = DATABASE() ORDER BY 1
SELECT table_name, table_type, engine, table_collation, table_comment FROM INFORMATION_SCHEMA.TABLES WHERE table_schema = DATABASE() ORDER BY 1
DROP VIEW seat
DROP TABLE labels
SHOW CREATE VIEW seat
ALTER TABLE labels ADD a INT
RENAME TABLE labels TO names
SELECT * FROM names
DROP VIEW names, all_seats
# Columns and indexes
DESCRIBE seat
SHOW COLUMNS FROM seat LIKE 'LA%'
SHOW COLUMNS FROM missing
SHOW TABLES FROM missing
SHOW CREATE TABLE missing
SELECT index_name, non_unique, seq_in_index, column_name, collation, sub_part, nullable, is_visible FROM information_schema.statistics WHERE table_schema = DATABASE() ORDER BY 1, 3
# Databases
CREATE DATABASE metadata_archive CHARACTER SET latin1
CREATE DATABASE metadata_archive
SHOW CREATE DATABASE IF NOT EXISTS metadata_archive
ALTER DATABASE metadata_archive COLLATE utf8mb4_bin
SELECT default_character_set_name, default_collation_name FROM information_schema.schemata WHERE schema_name = 'metadata_archive'
SHOW DATABASES LIKE 'metadata\_archive'
RENAME TABLE seat TO metadata_archive.seat
DROP DATABASE metadata_archive
DROP DATABASE metadata_archive
# Features that tools probe for
SHOW TRIGGERS
SHOW EVENTS
SHOW PROCEDURE STATUS WHERE Db = DATABASE()
SHOW FUNCTION STATUS WHERE Db = DATABASE()
SHOW CHARACTER SET LIKE 'utf8mb4'
SHOW COLLATION WHERE Collation = 'utf8mb4_bin'
SHOW VARIABLES LIKE 'AUTOCOMMIT'
SELECT variable_value FROM performance_schema.global_variables WHERE variable_name = 'READ_ONLY'
SELECT support, transactions FROM information_schema.engines WHERE engine = 'innodb'
SELECT * FROM information_schema.keywords WHERE word = 'SELECT'
SELECT COUNT(*) FROM information_schema.column_statistics WHERE schema_name = DATABASE()
