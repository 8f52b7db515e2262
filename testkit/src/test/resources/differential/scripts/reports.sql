CREATE TABLE orders (id INT PRIMARY KEY, total DECIMAL(8,2), placed DATE, items JSON)
INSERT INTO orders VALUES (1, 10.5, '2021-01-01', '[{"n": 1, "s": "a"}, {"n": "2", "s": 5}]'), (2, 20.25, '2024-12-30', '[{"n": [1], "s": null}, {}, {"n": "x", "s": true}]'), (3, 1, '2023-01-01', NULL)

# User variables
SET @sum = 0
SELECT id, ROUND(@sum := @sum + total, 2) FROM orders ORDER BY id
SET @a = 1 / 3, @b = (SELECT SUM(total) / 3 FROM orders)
SELECT AVG(total), @c := 2 / 3 INTO @d, @e FROM orders
SELECT @a, @b, @c, @d
KILL QUERY CONNECTION_ID()
SELECT /*+ MAX_EXECUTION_TIME(50) */ id FROM orders WHERE SLEEP(30) = 0

# Functions
SELECT STR_TO_DATE(CONCAT(YEARWEEK(placed), ' Monday'), '%X%V %W'), STR_TO_DATE(CONCAT(YEARWEEK(placed, 3), ' Sun'), '%x%v %a') FROM orders
SELECT STR_TO_DATE(DATE_FORMAT(placed, '%Y %U %w'), '%Y %U %w'), STR_TO_DATE(DATE_FORMAT(placed, '%Y %u %w'), '%Y %u %w') FROM orders
SELECT AES_ENCRYPT(total, 'a key of more than sixteen bytes'), AES_DECRYPT(AES_ENCRYPT('é', id), id), AES_DECRYPT('x', 'k') FROM orders
SELECT o.id, j.* FROM orders o, JSON_TABLE(o.items, '$[*]' COLUMNS (i FOR ORDINALITY, n INT PATH '$.n', s VARCHAR(8) PATH '$.s', e INT EXISTS PATH '$.s')) j
SELECT o.id, j.* FROM orders o LEFT JOIN JSON_TABLE(items, '$[*]' COLUMNS (n INT PATH '$.n' DEFAULT '7' ON EMPTY DEFAULT '9' ON ERROR, d JSON PATH '$.n')) AS j ON TRUE
SELECT o.id FROM JSON_TABLE('[3, 1]', '$[*]' COLUMNS (id INT PATH '$')) j JOIN orders o USING (id)
SELECT id, (SELECT SUM(n) FROM JSON_TABLE(items, '$[*]' COLUMNS (n DECIMAL(4,1) PATH '$.n')) j) FROM orders WHERE id != 2
SELECT a.id, b.id FROM orders a, JSON_TABLE(a.items, '$[*].n' COLUMNS (n INT PATH '$')) j, orders b WHERE b.id = j.n
SELECT (SELECT 1 / 3) * 3, (SELECT total / 3 FROM orders WHERE id = 3) * 3, (SELECT 2 / 3), CONCAT((SELECT 2 / 3))
SELECT FIND_IN_SET('a' COLLATE utf8mb4_bin, 'a ,a'), FIND_IN_SET('a ' COLLATE utf8mb4_bin, 'a')
