CREATE TABLE tags (id INT PRIMARY KEY, name VARCHAR(20), KEY (name));
INSERT INTO tags VALUES (1, 'one'), (2, 'two'), (3, NULL);
ALTER TABLE tags ADD COLUMN weight INT;
BEGIN;
UPDATE tags SET weight = 1 WHERE name = 'one';
INSERT INTO tags (id) VALUES (1);
ROLLBACK;
DROP TABLE tags;
