# ZEROFILL
CREATE TABLE tickets (id INT(6) ZEROFILL AUTO_INCREMENT PRIMARY KEY, price DECIMAL(6,2) ZEROFILL, gate TINYINT ZEROFILL DEFAULT 1, weight FLOAT ZEROFILL) TABLESPACE innodb_system
INSERT INTO tickets VALUES (42, 1.5, DEFAULT, 1.5), (1234567, NULL, 200, NULL)
INSERT INTO tickets (gate) VALUES (-1)
SELECT * FROM tickets
SELECT CONCAT('T', id), LENGTH(id), id + 0, -id, IFNULL(id, 0), id LIKE '0%', JSON_ARRAY(id), ABS(id), ROUND(price, 1), price * 2, id = '042' FROM tickets
SELECT column_name, CONCAT(column_type, '/', IFNULL(column_default, '')) = 'tinyint(3) unsigned zerofill/001', LENGTH(column_type) FROM information_schema.columns WHERE table_schema = DATABASE()

# auto_increment_increment
CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, n INT)
SET auto_increment_increment = 10, auto_increment_offset = 3
INSERT INTO orders (n) VALUES (1), (2), (3)
INSERT INTO orders (n) VALUES (4)
INSERT INTO orders VALUES (1000, 5), (NULL, 6)
SELECT *, LAST_INSERT_ID() FROM orders

# sql_safe_updates
SET sql_safe_updates = 1
UPDATE orders SET n = 0
DELETE FROM orders WHERE n = 1
DELETE FROM orders WHERE id = 3 OR n = 1
DELETE FROM orders WHERE n = 1 LIMIT 1
UPDATE orders SET n = n + 1 WHERE id = 13
UPDATE orders SET n = 0 WHERE id > 30
SET sql_safe_updates = 0
DELETE FROM orders

# Zero dates
SET sql_mode = ''
CREATE TABLE visits (id INT, seen DATETIME NOT NULL DEFAULT '0000-00-00 00:00:00', born DATE, note TEXT NOT NULL DEFAULT '', KEY (seen))
INSERT INTO visits (id, seen, born) VALUES (1, DEFAULT, '0000-00-00'), (2, '2024-01-01', NULL)
SELECT id, note, seen IS NULL FROM visits WHERE seen IS NULL
SELECT id FROM visits WHERE seen IS NOT NULL
SELECT id FROM visits WHERE born IS NULL
SELECT a.id FROM visits a LEFT JOIN visits b ON b.id = a.id - 1 WHERE b.seen IS NULL
