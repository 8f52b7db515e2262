CREATE TABLE seats (id INT PRIMARY KEY, section VARCHAR(5), price DECIMAL(6,2))
INSERT INTO seats VALUES (1, 'A', 10), (2, 'A', 12.5), (3, 'B', 30)
CREATE TEMPORARY TABLE cart (id INT AUTO_INCREMENT PRIMARY KEY, seat INT UNIQUE, quantity INT NOT NULL DEFAULT 1 CHECK (quantity > 0), note TEXT, KEY (quantity))
CREATE TEMPORARY TABLE cart (id INT)
CREATE TEMPORARY TABLE IF NOT EXISTS cart (id INT)
CREATE TEMPORARY TABLE child (id INT, FOREIGN KEY (id) REFERENCES seats (id))
INSERT INTO cart (seat) SELECT id FROM seats
INSERT INTO cart (id, seat) VALUES (8, 8), (9, 1)
INSERT IGNORE INTO cart (id, seat) VALUES (8, 8), (9, 1)
INSERT INTO cart (id, seat) VALUES (10, 2) ON DUPLICATE KEY UPDATE quantity = quantity + 1
UPDATE cart SET quantity = quantity - 1 WHERE id = 1
REPLACE INTO cart VALUES (3, 3, 5, 'aisle')
SELECT * FROM cart ORDER BY quantity DESC, id DESC
SELECT id FROM cart WHERE id > 5 AND id < 2
SELECT id FROM cart ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED
SHOW TABLES
CREATE VIEW v AS SELECT * FROM cart
BEGIN
UPDATE seats JOIN cart ON cart.seat = seats.id SET price = price * quantity, note = 'priced'
SAVEPOINT priced
CREATE TEMPORARY TABLE totals (PRIMARY KEY (section)) AS SELECT section, SUM(price) AS total FROM seats GROUP BY section
UPDATE totals SET total = total + 1 WHERE section = 'A'
DELETE FROM cart WHERE seat NOT IN (SELECT id FROM seats)
SELECT * FROM totals
ROLLBACK TO priced
SELECT * FROM totals
SELECT * FROM cart LEFT JOIN seats ON seat = seats.id
DROP TEMPORARY TABLE totals
ROLLBACK
SELECT * FROM cart LEFT JOIN seats ON seat = seats.id
SELECT * FROM totals
CREATE TEMPORARY TABLE failed (PRIMARY KEY (section)) SELECT section FROM seats
SELECT * FROM failed
CREATE UNIQUE INDEX by_quantity ON cart (quantity)
ALTER TABLE cart ADD fee INT DEFAULT 2, MODIFY seat BIGINT, DROP note, ADD KEY (fee), RENAME TO basket
SELECT * FROM basket WHERE fee = 2
CREATE TABLE archive AS SELECT seat, fee FROM basket
CREATE TABLE same_shape LIKE basket
SELECT * FROM archive
TRUNCATE basket
INSERT INTO basket (seat) VALUES (4)
SELECT *, LAST_INSERT_ID() FROM basket
CREATE TEMPORARY TABLE seat_copy LIKE seats
SHOW CREATE TABLE seat_copy
CREATE VIEW seat_count AS SELECT COUNT(*) AS n FROM seats
PREPARE counting FROM 'SELECT COUNT(*) FROM seats'
CREATE TEMPORARY TABLE seats (id INT)
EXECUTE counting
SELECT * FROM seat_count
DROP TEMPORARY TABLE archive
DROP TEMPORARY TABLE IF EXISTS archive, seat_copy
DROP TABLE seats, archive
EXECUTE counting
SHOW TABLES
