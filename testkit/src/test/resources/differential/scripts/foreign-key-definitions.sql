CREATE TABLE parent (id INT PRIMARY KEY, code VARCHAR(5), plain INT, UNIQUE KEY by_code (code), KEY (plain))
INSERT INTO parent VALUES (1, 'a', 1), (2, 'b', 1)
CREATE TABLE child (p INT, FOREIGN KEY (p) REFERENCES missing (id))
CREATE TABLE child (p INT, FOREIGN KEY (p) REFERENCES parent (missing))
CREATE TABLE child (p INT, FOREIGN KEY (q) REFERENCES parent (id))
CREATE TABLE child (p BIGINT, FOREIGN KEY (p) REFERENCES parent (id))
CREATE TABLE child (p INT, FOREIGN KEY (p) REFERENCES parent (id, code))
CREATE TABLE child (p INT NOT NULL, FOREIGN KEY (p) REFERENCES parent (id) ON DELETE SET NULL)
# Adding a foreign key validates the existing rows
CREATE TABLE child (id INT PRIMARY KEY, p INT, code VARCHAR(9), manager INT)
INSERT INTO child VALUES (1, 1, 'A', NULL), (2, 3, NULL, 1)
ALTER TABLE child ADD extra INT, ADD FOREIGN KEY (p) REFERENCES parent (id)
UPDATE child SET p = 2 WHERE id = 2
ALTER TABLE child ADD FOREIGN KEY (p) REFERENCES parent (id) ON DELETE CASCADE, ADD CONSTRAINT to_code FOREIGN KEY (code) REFERENCES parent (code), ADD FOREIGN KEY (manager) REFERENCES child (id)
CREATE TABLE other (p INT, CONSTRAINT to_code FOREIGN KEY (p) REFERENCES parent (id))
# A declared index replaces the implicit one
CREATE INDEX by_parent ON child (p, code)
SHOW CREATE TABLE child
# What a foreign key needs cannot be removed
DROP TABLE parent
TRUNCATE parent
DROP INDEX by_parent ON child
DROP INDEX by_code ON parent
ALTER TABLE child DROP p
ALTER TABLE parent DROP code
ALTER TABLE parent MODIFY id BIGINT
ALTER TABLE child MODIFY p BIGINT
# References follow renames and rebuilds
ALTER TABLE parent RENAME COLUMN id TO number
ALTER TABLE child RENAME COLUMN id TO number
RENAME TABLE parent TO owner, child TO item
ALTER TABLE owner MODIFY plain CHAR(3)
SHOW CREATE TABLE item
INSERT INTO item VALUES (3, 3, NULL, NULL)
DELETE FROM owner WHERE number = 2
SELECT * FROM item
SELECT constraint_name, column_name, ordinal_position, position_in_unique_constraint, referenced_table_name, referenced_column_name FROM information_schema.key_column_usage WHERE table_schema = DATABASE() AND table_name = 'item' ORDER BY column_name
SELECT constraint_name, unique_constraint_name, update_rule, delete_rule, table_name, referenced_table_name FROM information_schema.referential_constraints WHERE constraint_schema = DATABASE() ORDER BY 1
# A dump drops and creates tables in any order
SET foreign_key_checks = 0
DROP TABLE owner
CREATE TABLE owner (number BIGINT PRIMARY KEY, code VARCHAR(5) UNIQUE)
CREATE TABLE owner (number INT PRIMARY KEY, code VARCHAR(5) UNIQUE)
SET foreign_key_checks = 1
INSERT INTO item VALUES (4, 1, NULL, NULL)
ALTER TABLE item DROP FOREIGN KEY item_ibfk_1
INSERT INTO item VALUES (4, 1, NULL, NULL)
DROP TABLE owner, item
