CREATE TABLE orders (id INT, day DATE, total INT, `state` CHAR(4) COLLATE latin1_general_cs, PRIMARY KEY (id, day), KEY k TYPE BTREE (total), CONSTRAINT positive CHECK (`total` >= 0)) /*!50500 PARTITION BY RANGE COLUMNS(day) (PARTITION p0 VALUES LESS THAN ('2025-01-01') ENGINE = InnoDB, PARTITION p1 VALUES LESS THAN (MAXVALUE) ENGINE = InnoDB) */
CREATE TABLE scans (id INT PRIMARY KEY) PARTITION BY LINEAR KEY ALGORITHM = 2 () PARTITIONS 4
INSERT INTO orders VALUES (1, '2024-01-01', 5, 'paid'), (2, '2026-01-01', 50, 'Paid')
SELECT check_clause FROM information_schema.check_constraints WHERE constraint_schema = DATABASE()
CHECK TABLE orders, absent EXTENDED
CREATE VIEW small_orders AS SELECT o.id, o.day, o.total FROM orders o WHERE o.total < 10 WITH CHECK OPTION
SELECT check_option, is_updatable FROM information_schema.views WHERE table_schema = DATABASE()
INSERT INTO small_orders VALUES (3, '2024-01-01', 11)
INSERT INTO small_orders VALUES (3, '2024-01-01', NULL)
INSERT IGNORE INTO small_orders VALUES (3, '2024-01-01', 11), (4, '2024-01-01', 9)
UPDATE small_orders SET total = total + 1
UPDATE IGNORE small_orders SET total = total + 1
SELECT *, DEFAULT(total) FROM orders
SELECT /*+ SET_VAR(sort_buffer_size = 16M) */ state, COUNT(*) FROM orders GROUP BY ROLLUP (state)
CREATE TABLE summary AS SELECT 1 AS one, id > 1 AS later, IF(total > 9, 1, 0) + 1 AS tier, total + 1 AS next FROM orders
SHOW CREATE TABLE summary
REPAIR TABLE summary
ALTER TABLE summary ADD created DATETIME NOT NULL
INSERT INTO orders (id, day, total) SELECT DISTINCT one, '2024-01-01', tier FROM summary WHERE tier = 2 ON DUPLICATE KEY UPDATE total = summary.tier
SELECT 'a' REGEXP '('
SELECT 'a' REGEXP '[a'
SELECT 'a' REGEXP '[b-a]'
SELECT 'a' REGEXP 'a{2,1}'
SELECT 'a' REGEXP '[[:<:]]a'
SELECT INET_ATON('127.1'), INET_ATON('010.001.1.1'), INET_ATON('1.2.3.'), IS_IPV4_MAPPED(INET6_ATON('::ffff:1.2.3.4')), 'Robert' SOUNDS LIKE 'Rupert'
SELECT TIMESTAMPDIFF(MONTH, '2023-12-31 23:59:59', '2024-03-01'), TIMESTAMPDIFF(YEAR, '2025-03-01', '2024-02-29 12:00:00'), HEX(COMPRESS('abc'))
SET sql_mode = 'NO_UNSIGNED_SUBTRACTION'
SELECT CAST(0 AS UNSIGNED) - 1
SET sql_mode = DEFAULT
CREATE TABLE migrated (id INT PRIMARY KEY, flag BIT(1), setting INT, day INT, level INT)
INSERT INTO migrated VALUES (1, 1, 5, 0, 5)
ALTER TABLE migrated MODIFY day DATE
ALTER TABLE migrated MODIFY day BIGINT, DROP day
ALTER TABLE migrated MODIFY flag VARCHAR(1), MODIFY setting JSON, MODIFY level ENUM('9', '5')
SELECT * FROM migrated
SELECT partition_name FROM information_schema.partitions WHERE table_schema = DATABASE() AND table_name = 'migrated'
CREATE VIEW priced_orders AS SELECT o.id, o.total AS net, o.total * 1.2 AS total FROM orders o WHERE o.id < 4 ORDER BY o.day
UPDATE priced_orders p SET net = p.total + 1 WHERE total > 59
UPDATE priced_orders SET total = 1
INSERT INTO priced_orders (id, net) VALUES (9, 9)
DELETE FROM priced_orders WHERE EXISTS (SELECT 1 FROM migrated m WHERE m.id = 1 AND total < 3)
SELECT * FROM orders
CREATE TABLE holds (id INT PRIMARY KEY, scan INT, seat INT, UNIQUE (scan, seat), FOREIGN KEY (scan) REFERENCES migrated (id))
SET foreign_key_checks = 0
INSERT INTO holds VALUES (1, 7, 1)
SET foreign_key_checks = 1
INSERT INTO holds VALUES (2, 7, 1) ON DUPLICATE KEY UPDATE seat = 1
INSERT INTO holds VALUES (1, 8, 1) ON DUPLICATE KEY UPDATE seat = 1
