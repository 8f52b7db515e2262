# Which operand decides the collation of a comparison
CREATE TABLE customer (id INT PRIMARY KEY, email VARCHAR(40) UNIQUE, day DATE) CHARSET utf8mb4 COLLATE utf8mb4_0900_ai_ci
CREATE TABLE orders (id INT PRIMARY KEY, doc JSON, KEY ((LEFT(doc->>'$.email', 40))))
INSERT INTO customer VALUES (1, 'Ann@Example.com', '2024-01-05'), (2, 'bob', NULL)
INSERT INTO orders VALUES (1, '{"email": "ann@example.com"}'), (2, '{"email": "BOB"}'), (3, '{}')
SET NAMES utf8mb4 COLLATE utf8mb4_general_ci
# The text of a document yields to the collation of a column, but not to that of a literal
SELECT COERCIBILITY(doc->>'$.email'), COERCIBILITY(JSON_TYPE(doc)), COERCIBILITY(JSON_PRETTY(doc)), COERCIBILITY(JSON_QUOTE(doc->>'$.email')) FROM orders WHERE id = 1
SELECT c.id FROM customer c JOIN orders o ON c.email = o.doc->>'$.email' ORDER BY c.id
SELECT c.id FROM customer c STRAIGHT_JOIN orders o ON c.email = LEFT(o.doc->>'$.email', 40) WHERE c.id = 1
SELECT id FROM orders WHERE LEFT(doc->>'$.email', 40) IN (SELECT email FROM customer WHERE id = 1)
SELECT id FROM orders WHERE LEFT(doc->>'$.email', 40) = 'bob'
SELECT id FROM orders WHERE LEFT(doc->>'$.email', 40) = 'BOB'
SELECT c.id FROM customer c, orders o WHERE o.id = 1 AND COALESCE(o.doc->>'$.alias', c.email) LIKE 'ann%'
SELECT id FROM orders WHERE doc->>'$.email' IN (SELECT email FROM customer) ORDER BY id
SELECT id FROM orders o WHERE EXISTS (SELECT * FROM customer WHERE email = o.doc->>'$.email') ORDER BY id
SELECT c.id FROM customer c JOIN (SELECT doc->>'$.email' AS email FROM orders) o USING (email) ORDER BY c.id
SELECT c.id FROM customer c JOIN (SELECT DISTINCT doc->>'$.email' AS email FROM orders) o USING (email) ORDER BY c.id
SELECT id FROM (SELECT id, doc->>'$.email' AS email FROM orders) o WHERE email = 'bob'
SELECT id FROM customer WHERE email = (SELECT doc->>'$.email' FROM orders WHERE id = 2)
SELECT COUNT(*) FROM (SELECT email FROM customer UNION SELECT doc->>'$.email' FROM orders) u
DELETE FROM customer WHERE email NOT IN (SELECT doc->>'$.email' FROM orders WHERE id < 3)
# So does a literal of a nested query
SELECT id FROM customer JOIN (SELECT 'BOB' AS n UNION ALL SELECT 'zed') s ON s.n = email
SELECT id FROM customer JOIN (VALUES ROW('BOB'), ROW('zed')) s (n) ON s.n = email
SELECT n, id FROM (SELECT 'BOB' AS n UNION SELECT 'zed') s LEFT JOIN customer ON s.n = email ORDER BY n
SELECT id FROM customer WHERE email IN (SELECT 'BOB' UNION SELECT 'zed')
SELECT id FROM customer WHERE (id, email) NOT IN (SELECT 2, 'BOB')
SELECT id FROM customer WHERE email = (SELECT 'BOB')
SELECT id FROM customer WHERE email > ALL (SELECT 'b' UNION SELECT 'a')
SELECT n FROM (SELECT 'BOB' AS n) s WHERE n IN (SELECT email FROM customer)
SELECT n FROM (SELECT 'BOB' AS n) s WHERE EXISTS (SELECT * FROM customer WHERE email = n)
WITH RECURSIVE r (n, i) AS (SELECT 'BOB', 1 UNION ALL SELECT email, 2 FROM r JOIN customer ON email = n WHERE i < 2) SELECT id FROM r JOIN customer ON email = n
SELECT COLLATION(n) FROM (SELECT 'a' AS n UNION SELECT email FROM customer) s LIMIT 1
INSERT INTO customer (id, email) SELECT * FROM (SELECT 3 AS i, 'zed' AS n) s WHERE NOT EXISTS (SELECT 1 FROM customer WHERE email = s.n)
SELECT id FROM customer WHERE IFNULL(day, 0) > '2024-01-01'
SELECT id FROM customer WHERE CONCAT(IFNULL(day, 0), 'x') = '0X' ORDER BY id
