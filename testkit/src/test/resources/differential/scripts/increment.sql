CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(5) UNIQUE, sold INT, capacity INT, stock INT UNSIGNED, tiny TINYINT, big BIGINT UNSIGNED, balance DECIMAL(6, 2), note VARCHAR(3), CHECK (balance >= 0))
INSERT INTO t VALUES (1, '1', 0, 3, 2, 126, 9223372036854775807, 1.50, ''), (2, '01', NULL, 3, 0, 0, 0, NULL, '')
UPDATE t SET sold = sold + 2 WHERE id = 1 AND sold + 2 <= capacity
UPDATE t SET sold = sold + 2 WHERE id = 1 AND sold + 2 <= capacity
UPDATE t SET sold = 1 + sold, note = 'x' WHERE code = '1' AND capacity > sold
UPDATE t SET sold = 1 + sold, note = 'too long' WHERE code = '1' AND capacity > sold
UPDATE t SET sold = sold - 1, note = 'too long' WHERE id = 1
UPDATE t SET sold = sold + 1 WHERE id = 2
UPDATE t SET sold = sold + 1 WHERE id = 2 AND sold < 5
UPDATE t SET sold = sold + 1 WHERE id = 3
UPDATE t SET sold = sold + 0 WHERE id = 1
UPDATE t SET sold = sold + 0.6 WHERE id = 1 AND sold > 2.5
UPDATE t SET capacity = capacity + 1 WHERE code = 1
UPDATE t SET stock = stock - 3 WHERE id = 1
UPDATE t SET stock = stock + 1 WHERE id = 1 AND stock - 3 < 10
UPDATE t SET stock = stock - 3 + 2 WHERE id = 1
UPDATE t SET stock = stock - 2 WHERE id = 1 AND stock BETWEEN 2 AND 9
UPDATE t SET tiny = tiny + 1 WHERE id = 1
UPDATE t SET tiny = tiny + 1 WHERE id = 1
UPDATE t SET big = big + 1 WHERE id = 1
UPDATE t SET big = big + 1 WHERE id = 1 AND big < 5
UPDATE t SET big = big + 1 WHERE id = 1 AND big > 5
UPDATE t SET balance = balance - 0.75 WHERE id = 1 AND balance >= 0.75
UPDATE t SET balance = balance - 1 WHERE id = 1
UPDATE t SET balance = balance + 0.005 WHERE id = 1
UPDATE t SET balance = balance + 10000 WHERE id = 1
UPDATE t SET balance = balance + 1 WHERE id = 1 AND balance < capacity
SELECT * FROM t
ALTER TABLE t ADD added INT NOT NULL DEFAULT 10
BEGIN
UPDATE t SET added = added + 1 WHERE id = 1
UPDATE t SET capacity = capacity + 1 WHERE id = 2
UPDATE t SET capacity = capacity + 1 WHERE id = 2 AND capacity < 5
SAVEPOINT s
UPDATE t SET capacity = capacity + 100 WHERE id = 2
SELECT capacity, added FROM t
ROLLBACK TO s
UPDATE t SET note = 'y'
COMMIT
SELECT * FROM t
