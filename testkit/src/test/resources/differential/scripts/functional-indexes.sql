CREATE TABLE people (id INT, email VARCHAR(40) COLLATE utf8mb4_bin, active BOOL, born DATE, data JSON, UNIQUE ((LOWER(email))))
INSERT INTO people VALUES (1, 'A@x', 1, '1990-01-01', '{"k": "a"}'), (2, 'b@x', 0, '1991-01-01', '{"k": "A"}'), (2, NULL, 1, NULL, NULL)
INSERT INTO people (id, email) VALUES (3, 'a@X')
ALTER TABLE people ADD UNIQUE one_active (id, (IF(active, 1, NULL)) DESC)
UPDATE people SET active = 1
ALTER TABLE people ADD KEY by_year ((YEAR(born))), ADD KEY by_key ((CAST(data->>'$.k' AS CHAR(8)))), ADD note INT, ADD KEY ((IFNULL(note, 0)))
INSERT INTO people (id, email) VALUES (4, 'B@X') ON DUPLICATE KEY UPDATE email = 'C@x'
SELECT * FROM people
SELECT id FROM people WHERE LOWER(email) = 'c@x'
SELECT id FROM people WHERE LOWER(email) = 'C@x'
SELECT id FROM people p WHERE YEAR(p.born) BETWEEN 1991 AND 2100
SELECT id FROM people WHERE CAST(data->>'$.k' AS CHAR(8)) = 'a'
SELECT index_name, seq_in_index, column_name, expression IS NULL FROM information_schema.statistics WHERE table_schema = DATABASE()
SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE()
ALTER TABLE people DROP email
ALTER TABLE people RENAME COLUMN born TO birthday
ALTER TABLE people ADD KEY ((data->'$.k'))
ALTER TABLE people ADD KEY ((data->>'$.k'))
ALTER TABLE people ADD PRIMARY KEY ((id + 1))
ALTER TABLE people MODIFY email VARCHAR(50) COLLATE utf8mb4_0900_ai_ci
SELECT id FROM people WHERE LOWER(email) = 'C@x'
ALTER TABLE people DROP INDEX by_year
ALTER TABLE people DROP born
CREATE TABLE copied LIKE people
INSERT INTO copied SELECT * FROM people
INSERT INTO copied SELECT * FROM people
RENAME TABLE copied TO renamed
DELETE FROM renamed WHERE LOWER(email) = 'a@x'
SELECT * FROM renamed
TRUNCATE renamed
INSERT INTO renamed (email) VALUES ('a'), ('A')
