-- Release 0.1.0 executed these statements, and then wrote the backup in this directory.
CREATE DATABASE shop;
USE shop;
CREATE TABLE bracket (id INT PRIMARY KEY, base INT, size INT, round_count INT AS (CEIL(LOG(base, size))), KEY (round_count));
INSERT INTO bracket (id, base, size) VALUES (1, 3, 9), (2, 2, 8);
CREATE TABLE import (id INT PRIMARY KEY, day VARBINARY(20), KEY ((CAST(day AS DATE))));
INSERT INTO import VALUES (1, '2024-01-02');
INSERT INTO import VALUES (2, '1.2.3');
CREATE TABLE buyer (id INT PRIMARY KEY, email VARCHAR(40), KEY ((LOWER(email))));
INSERT INTO buyer VALUES (1, 'Ann@example.com');
CREATE TABLE collision (id INT PRIMARY KEY, base INT, size INT, round_count INT AS (CEIL(LOG(base, size))) UNIQUE, KEY ((CEIL(LOG(base, size)) + 1)));
INSERT INTO collision (id, base, size) VALUES (1, 3, 9), (2, 2, 4);
