-- Tables whose stored values depend on the release that writes them. scripts/create-outdated-backup runs this file.
CREATE DATABASE shop;
USE shop;
CREATE TABLE customer (name VARCHAR(20) PRIMARY KEY);
CREATE TABLE erasure (name VARCHAR(20), KEY (name));
INSERT INTO customer VALUES ('O''Brien');
INSERT INTO erasure VALUES ('O’Brien');
CREATE TABLE letter (id INT, name VARCHAR(9) COLLATE utf8mb4_bin PRIMARY KEY, sound VARCHAR(9));
INSERT INTO letter VALUES (1, 'a', 'и'), (2, 'b', CONCAT('и', _utf8mb4 X'CC86'));
CREATE TABLE sound (name VARCHAR(9) PRIMARY KEY);
INSERT IGNORE INTO sound SELECT sound FROM letter;
CREATE TABLE artist (id INT PRIMARY KEY, name VARCHAR(9), digest BINARY(16) AS (UNHEX(MD5(UPPER(name)))) STORED UNIQUE);
INSERT INTO artist (id, name) VALUES (1, 'ა');
CREATE TABLE price (amount DOUBLE(8, 2), label VARCHAR(19) AS (amount) STORED UNIQUE);
INSERT INTO price (amount) VALUES (1.5);
CREATE TABLE seat (code INT(4) ZEROFILL, label VARCHAR(9) AS (code) STORED UNIQUE);
INSERT INTO seat (code) VALUES (49);
CREATE TABLE fee (id INT, amount DECIMAL(5, 2), label VARCHAR(9) AS (CAST(IF(id = 1, 2, amount) AS CHAR)) STORED);
INSERT INTO fee (id, amount) VALUES (1, 1);
CREATE TABLE alias (name VARCHAR(9), details JSON, CONSTRAINT differs CHECK (details->>'$.name' <> name));
INSERT IGNORE INTO alias VALUES ('ann', JSON_OBJECT('name', 'ANN'));
CREATE TABLE hold (id INT PRIMARY KEY, details JSON,
  starts_at DATETIME AS (JSON_VALUE(details, '$.at' RETURNING DATETIME)) STORED,
  ends_at DATETIME AS (JSON_VALUE(details, '$.at' RETURNING DATETIME) + INTERVAL 1 HOUR), KEY (ends_at),
  KEY by_duration ((JSON_VALUE(details, '$.duration' RETURNING TIME))));
INSERT INTO hold (id, details) VALUES (1, '{"at": "2027-01-02T03:04:05", "duration": ":10"}');
CREATE TABLE serial (id BIGINT, reference VARCHAR(20), is_match INT AS (id = reference), KEY (is_match));
INSERT INTO serial (id, reference) VALUES (1500000000000000001, '1500000000000000002');
CREATE TABLE booking (id INT PRIMARY KEY, email VARCHAR(40), quantity INT CHECK (quantity > 0), details JSON,
  total INT AS (quantity * 20) STORED, code VARCHAR(9) AS (details->>'$.code'), UNIQUE (code), UNIQUE ((LOWER(email))));
INSERT INTO booking (id, email, quantity, details) VALUES (1, 'Ann@example.com', 2, '{"code": "x"}');
