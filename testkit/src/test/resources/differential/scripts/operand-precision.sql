# The precision of integer quotients and remainders, and of parameters that are compared with a column.
CREATE TABLE operands (id INT PRIMARY KEY, i INT, u INT UNSIGNED, b BIGINT, d DECIMAL(10,2), f DOUBLE, tm TIME)
INSERT INTO operands VALUES (1, -2147483648, 4294967295, 9223372036854775807, 0.01, 0.5, '10:00:01'), (2, 77, 0, -7, 99999999.99, 2, '10:00:00')
SELECT FLOOR((i DIV 2) / 3), CEILING((i % 60) / 15), FLOOR((d DIV 0.01) / 2), FLOOR((i DIV d) / 2) FROM operands
SELECT FLOOR((b DIV 2) / 3), CEILING((i % b) / 15), FLOOR((i DIV f) / 2) FROM operands
CREATE TABLE quotients AS SELECT i DIV 1 AS a, (i DIV d) / 1 AS b, (u DIV 1) * 1.0 AS c, CONCAT(i DIV 1) AS d FROM operands
SELECT * FROM quotients

PREPARE times FROM 'SELECT id, tm = ?, tm < ?, tm BETWEEN ? AND ?, tm IN (?, ?) FROM operands'
SET @time = '10:00:00.6'
EXECUTE times USING @time, @time, @time, @time, @time, @time
SELECT id FROM operands WHERE tm = '10:00:00.6'

PREPARE signs FROM 'SELECT id, u < ?, u = ? FROM operands WHERE u >= ?'
SET @negative = -1
EXECUTE signs USING @negative, @negative, @negative

CREATE TABLE balances (id INT PRIMARY KEY, amount DECIMAL(36,18), estimate DOUBLE)
INSERT INTO balances VALUES (1, 5.000000000000000001, 1.5e308), (2, 5.000000000000000002, -1.5e308)
SELECT id, amount * 1 = '5.000000000000000002', '5.000000000000000001' < ABS(amount) FROM balances
SELECT id FROM balances GROUP BY id HAVING SUM(amount) >= '5.000000000000000002'
SELECT VARIANCE(estimate) FROM balances
