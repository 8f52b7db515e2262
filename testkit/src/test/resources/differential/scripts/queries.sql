# Name resolution, joins, grouping, subqueries, set operations, common tables, windows and views on one schema.
CREATE TABLE events (id INT PRIMARY KEY, name VARCHAR(20) NOT NULL UNIQUE, city VARCHAR(20), starts DATE)
CREATE TABLE orders (id INT PRIMARY KEY, event_id INT, buyer VARCHAR(20), total DECIMAL(8,2), quantity INT, KEY (event_id), KEY (buyer, total))
CREATE TABLE seats (event_id INT, number INT, status ENUM('free','held','sold') NOT NULL, order_id INT, PRIMARY KEY (event_id, number))
CREATE TABLE notes (id INT, body VARCHAR(20))
CREATE TABLE unused (id INT NOT NULL PRIMARY KEY, amount INT)
INSERT INTO events VALUES (1,'Opera','Oslo','2027-03-01'), (2,'Jazz','Bern','2027-03-03'), (3,'Rock','Oslo','2028-01-10'), (4,'Folk',NULL,NULL)
INSERT INTO orders VALUES (10,1,'ann',50.00,2), (11,1,'bob',25.50,1), (12,2,'ann',70.00,2), (13,3,'cy',NULL,4), (14,NULL,'dee',10.00,NULL), (15,1,NULL,25.50,1), (16,9,'bob',99.99,3)
INSERT INTO seats VALUES (1,1,'sold',10), (1,2,'sold',10), (1,3,'held',11), (1,4,'free',NULL), (2,1,'sold',12), (2,2,'free',NULL), (3,1,'free',NULL)
INSERT INTO notes VALUES (1,'a'), (1,'a'), (2,'b'), (NULL,'c'), (NULL,'c'), (5,NULL)

# Names
SELECT 1 + 1, 'a' FROM DUAL WHERE 1
SELECT 1 FROM DUAL WHERE 0
SELECT *
SELECT missing FROM events
SELECT x.* FROM events
SELECT * FROM missing
SELECT * FROM missing.events
SELECT * FROM events, events
SELECT id FROM events, orders
SELECT test.events.id, EVENTS.id FROM events
SELECT test.events.id, events.NAME, test.events.* FROM events
SELECT events.id FROM events e
SELECT id AS x FROM events WHERE x = 1
SELECT id AS name FROM events ORDER BY name DESC
SELECT -id AS id FROM events ORDER BY id
SELECT -id AS id FROM events ORDER BY id + 0
SELECT -id AS id FROM events ORDER BY events.id
SELECT id * 2 AS twice FROM events ORDER BY -twice
SELECT e.id FROM events e JOIN orders o ON o.event_id = e.id ORDER BY id
SELECT e.id, o.id FROM events e, orders o ORDER BY id
SELECT id, name FROM events ORDER BY 2
SELECT id FROM events ORDER BY 2
SELECT id FROM events ORDER BY NULL, 'a', id DESC LIMIT 1, 2
SELECT id FROM events ORDER BY id LIMIT 2, 18446744073709551615
SELECT id FROM events LIMIT 0
SELECT DISTINCT city FROM events ORDER BY city DESC
SELECT DISTINCT city FROM events ORDER BY id
SELECT DISTINCT id, body FROM notes ORDER BY id + 1, body
SELECT number, status FROM seats ORDER BY status DESC, event_id, number
SELECT id FROM orders FORCE INDEX (buyer) WHERE buyer > 'ann'
SELECT id FROM orders IGNORE INDEX (PRIMARY) WHERE id = 10
SELECT id FROM orders USE INDEX (missing)
SELECT id FROM orders FOR UPDATE OF missing
SELECT id FROM orders FOR UPDATE OF orders FOR SHARE OF orders
SELECT SQL_CALC_FOUND_ROWS id FROM orders ORDER BY id LIMIT 1, 2
SELECT FOUND_ROWS()
SELECT id FROM orders ORDER BY id LIMIT 2, 1
SELECT FOUND_ROWS()
SELECT id, name INTO @id, @name FROM events WHERE id = 2
SELECT @id, @name
SELECT id INTO @id FROM events
SELECT id, name INTO @id FROM events
SET @n = 0
SELECT @n := @n + 1, id FROM orders ORDER BY total DESC, id
SET sql_select_limit = 2
SELECT id FROM orders ORDER BY id
SELECT id FROM orders ORDER BY id LIMIT 3
SELECT COUNT(*) FROM (SELECT id FROM orders) o
SET sql_select_limit = DEFAULT

# Joins
SELECT * FROM events e JOIN orders o ON o.event_id = e.id
SELECT * FROM events e LEFT JOIN orders o ON o.event_id = e.id AND o.total > 30
SELECT * FROM events e LEFT JOIN orders o ON o.event_id = e.id AND e.city = 'Oslo'
SELECT * FROM events e LEFT JOIN orders o ON o.event_id = e.id WHERE o.id IS NULL
SELECT * FROM events e LEFT JOIN orders o ON o.event_id = e.id WHERE o.total > 30 OR e.id = 4
SELECT * FROM events e RIGHT JOIN orders o ON o.event_id = e.id
SELECT * FROM events e LEFT JOIN orders o ON FALSE
SELECT * FROM events e LEFT JOIN (orders o JOIN seats s ON s.order_id = o.id) ON o.event_id = e.id
SELECT * FROM events e LEFT JOIN (orders o LEFT JOIN seats s ON s.order_id = o.id) ON o.event_id = e.id AND s.number IS NULL
SELECT * FROM seats s RIGHT JOIN orders o ON s.order_id = o.id RIGHT JOIN events e ON o.event_id = e.id
SELECT * FROM events e LEFT JOIN (SELECT 7 AS seven, id FROM notes) n ON n.id = e.id
SELECT * FROM seats JOIN orders USING (event_id)
SELECT * FROM seats RIGHT JOIN orders USING (event_id)
SELECT event_id, seats.event_id FROM orders LEFT JOIN seats USING (event_id)
SELECT * FROM events NATURAL LEFT JOIN notes NATURAL LEFT JOIN unused
SELECT * FROM events JOIN seats USING (id)
SELECT * FROM events e, orders o JOIN seats s ON s.event_id = e.id
SELECT STRAIGHT_JOIN e.id, o.id FROM orders o, events e WHERE o.event_id = e.id
SELECT e.id, o.id FROM orders o STRAIGHT_JOIN events e ON o.event_id < e.id
SELECT a.*, b.* FROM notes a JOIN notes b ON a.id <=> b.id AND a.body = UPPER(b.body)
SELECT COUNT(*) FROM events CROSS JOIN orders CROSS JOIN seats
SELECT e.id, o.* FROM events e, LATERAL (SELECT id, e.name FROM orders WHERE event_id = e.id ORDER BY id DESC LIMIT 2) o
SELECT e.name, o.* FROM events e LEFT JOIN LATERAL (SELECT e.name, total FROM orders WHERE event_id = e.id) o ON TRUE
SELECT * FROM events e, (SELECT id FROM orders WHERE event_id = e.id) o
SELECT * FROM (SELECT id, id FROM events) d
SELECT b FROM (SELECT id, id FROM events) d (a, b)
SELECT * FROM (SELECT id FROM events) d (a, b)
SELECT * FROM (SELECT id FROM orders ORDER BY id LIMIT 3) d WHERE id > 11
SELECT e.id, o.id FROM events e LEFT JOIN orders o ON o.event_id = e.id FOR UPDATE

# Grouping
SELECT COUNT(*), COUNT(total), SUM(total), AVG(total), MIN(buyer), MAX(buyer), COUNT(DISTINCT buyer) FROM orders
SELECT COUNT(*), SUM(amount), MIN(id), MAX(id) FROM unused
SELECT MIN(id), MAX(id) FROM unused
SELECT id, id IS NULL, COUNT(*) FROM unused WHERE id = 1
SELECT COUNT(*) FROM unused GROUP BY amount
SELECT COUNT(*), MAX(2)
SELECT MIN(event_id), MAX(event_id), MAX(id) FROM orders
SELECT MIN(total), MAX(total) FROM orders WHERE buyer = 'bob'
SELECT MAX(number) FROM seats WHERE event_id = 1 AND status = 'sold'
SELECT event_id, COUNT(*) FROM orders GROUP BY event_id ORDER BY event_id DESC
SELECT buyer, SUM(total) AS spent FROM orders GROUP BY 1 HAVING spent > 20 ORDER BY spent DESC
SELECT buyer FROM orders GROUP BY buyer HAVING COUNT(*) > 1 ORDER BY MAX(total)
SELECT COUNT(*) FROM orders GROUP BY buyer HAVING buyer = 'ann'
SELECT COUNT(*) AS quantity FROM orders GROUP BY quantity HAVING quantity = 2
SELECT buyer FROM orders GROUP BY buyer HAVING total > 1
SELECT id + 1 AS next FROM orders HAVING next > 14
SELECT o.id AS x FROM orders o HAVING o.id > 14 AND id < 16
SELECT 1 FROM orders HAVING COUNT(*) > 1
SELECT MONTH(e.starts), COUNT(*) FROM events e GROUP BY month(starts)
SELECT MONTH(starts) AS y, COUNT(*) FROM events GROUP BY y ORDER BY y
SELECT total / 3, COUNT(*) FROM orders GROUP BY total / 3
SELECT e.name, e.city, COUNT(o.id) FROM events e LEFT JOIN orders o ON o.event_id = e.id GROUP BY e.id
SELECT e.city, COUNT(*) FROM events e JOIN orders o ON o.event_id = e.id GROUP BY o.event_id
SELECT city FROM events GROUP BY name
SELECT d.n FROM (SELECT buyer, COUNT(*) n FROM orders GROUP BY buyer) d GROUP BY d.buyer
SELECT d.city FROM (SELECT id, UPPER(city) city FROM events) d GROUP BY d.id
SELECT name FROM events GROUP BY city
SELECT name, COUNT(*) FROM events
SELECT city FROM events GROUP BY city ORDER BY name
SELECT COUNT(*) FROM events ORDER BY name
SELECT id, ANY_VALUE(body) FROM notes GROUP BY id
SELECT COUNT(*) n FROM events GROUP BY n
SELECT id FROM events WHERE COUNT(*) > 1
SELECT MAX(COUNT(*)) FROM events
SELECT id FROM events ORDER BY COUNT(*)
SELECT event_id, GROUP_CONCAT(number ORDER BY number DESC SEPARATOR '-') FROM seats GROUP BY event_id
SELECT DISTINCT COUNT(*) FROM orders GROUP BY buyer
SELECT event_id, status, COUNT(*), GROUPING(event_id, status) FROM seats GROUP BY event_id, status WITH ROLLUP
SELECT IFNULL(buyer, 'all'), SUM(total), MAX(buyer) FROM orders GROUP BY buyer WITH ROLLUP ORDER BY GROUPING(buyer), buyer
SELECT quantity % 2 AS odd, SUM(quantity) FROM orders GROUP BY odd WITH ROLLUP HAVING odd IS NULL
SELECT id, COUNT(*) FROM unused GROUP BY id WITH ROLLUP
SELECT GROUPING(total) FROM orders GROUP BY buyer WITH ROLLUP
SELECT GROUPING(buyer) FROM orders GROUP BY buyer
SET sql_mode = ''
SELECT id, body, COUNT(*) FROM notes GROUP BY id
SELECT id, COUNT(*) FROM unused
SET sql_mode = DEFAULT

# Subqueries
SELECT id, (SELECT SUM(total) FROM orders WHERE event_id = e.id) FROM events e
SELECT (SELECT id FROM unused), (SELECT (SELECT 1))
SELECT (SELECT id FROM orders)
SELECT (SELECT id, name FROM events LIMIT 1)
SELECT id FROM orders WHERE total > (SELECT AVG(total) FROM orders)
SELECT * FROM orders WHERE id = (SELECT MAX(id) FROM orders)
SELECT id FROM orders o WHERE total = (SELECT MAX(total) FROM orders WHERE buyer = o.buyer)
SELECT id FROM orders WHERE (buyer, quantity) = (SELECT buyer, quantity FROM orders WHERE id = 10)
SELECT (SELECT 1, 2) < (SELECT 1, 3), (SELECT 1) = (SELECT 1)
SELECT id FROM events e WHERE NOT EXISTS (SELECT * FROM orders WHERE event_id = e.id)
SELECT id FROM events e WHERE EXISTS (SELECT * FROM orders o WHERE EXISTS (SELECT 1 FROM seats WHERE order_id = o.id AND event_id = e.id))
SELECT id, (SELECT COUNT(*) FROM (SELECT * FROM notes WHERE notes.id = e.id) n) FROM events e
SELECT id, id IN (SELECT id FROM notes), id NOT IN (SELECT id FROM notes WHERE id > 0) FROM events
SELECT NULL IN (SELECT id FROM unused), NULL IN (SELECT id FROM events), NULL NOT IN (SELECT id FROM unused)
SELECT * FROM events WHERE id IN (SELECT event_id FROM orders WHERE buyer = 'bob')
SELECT id, (event_id, quantity) IN (SELECT id, id FROM notes), (event_id, quantity) IN (SELECT event_id, number FROM seats) FROM orders
SELECT id FROM events WHERE id IN (SELECT id, body FROM notes)
SELECT id, quantity > ALL (SELECT id FROM notes), quantity > ANY (SELECT id FROM notes), quantity = ALL (SELECT 2), quantity <> ANY (SELECT id FROM unused) FROM orders
SELECT id FROM orders o WHERE total >= ALL (SELECT total FROM orders WHERE buyer = o.buyer)
SELECT buyer FROM orders o GROUP BY buyer HAVING EXISTS (SELECT 1 FROM events WHERE id = MAX(o.quantity))
SELECT (SELECT MAX(o.total)) FROM orders o
SELECT buyer, (SELECT COUNT(*) FROM seats WHERE order_id = o.id) FROM orders o GROUP BY buyer
SELECT event_id, (SELECT name FROM events WHERE id = o.event_id) FROM orders o GROUP BY event_id
SELECT id * 2 AS twice, (SELECT twice + 1) FROM events
SELECT id FROM events e ORDER BY (SELECT COUNT(*) FROM seats WHERE event_id = e.id), id
SELECT id FROM events WHERE id IN (SELECT event_id FROM orders GROUP BY event_id HAVING COUNT(*) > 1)
SELECT id FROM events WHERE id IN (SELECT 1 UNION SELECT quantity FROM orders WHERE id = 13)

# Set operations
SELECT id FROM notes UNION SELECT id FROM events
SELECT id FROM notes UNION ALL SELECT id FROM events ORDER BY id DESC LIMIT 4
SELECT 1 UNION ALL SELECT 1 UNION SELECT 2 UNION ALL SELECT 2
SELECT 1 UNION SELECT 1.50 UNION SELECT NULL
SELECT 1 UNION SELECT 'one' UNION SELECT starts FROM events
SELECT 1, 1 UNION SELECT 2, 0 ORDER BY 2
SELECT 1 UNION SELECT 1, 2
(SELECT id FROM orders ORDER BY id DESC LIMIT 2) UNION ALL (SELECT id FROM events ORDER BY id LIMIT 1) ORDER BY 1
(SELECT id FROM orders ORDER BY id LIMIT 4) ORDER BY id DESC LIMIT 2
(SELECT id FROM orders) ORDER BY id DESC
SELECT id FROM notes INTERSECT SELECT event_id FROM orders
SELECT id FROM notes INTERSECT ALL SELECT event_id FROM orders
SELECT event_id FROM orders EXCEPT SELECT id FROM notes
SELECT event_id FROM orders EXCEPT ALL SELECT id FROM notes
SELECT 5 UNION SELECT id FROM events INTERSECT SELECT 2
SELECT * FROM (SELECT id FROM events UNION ALL SELECT id FROM orders UNION ALL SELECT id FROM notes) u WHERE id IN (1, 12)
VALUES ROW(1, 'a'), ROW(2, 'bb')
SELECT column_1 FROM (VALUES ROW(1, 'a'), ROW(2, 'bb')) v WHERE column_0 = 2
TABLE events ORDER BY name LIMIT 2

# Common tables
WITH spent AS (SELECT buyer, SUM(total) amount FROM orders GROUP BY buyer) SELECT a.buyer, b.buyer FROM spent a JOIN spent b ON a.amount > b.amount
WITH a (x) AS (SELECT id FROM events), b AS (SELECT x + 1 y FROM a) SELECT * FROM b WHERE y IN (SELECT x FROM a)
WITH events AS (SELECT id FROM events WHERE id < 3) SELECT * FROM events
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT * FROM a
WITH a AS (SELECT * FROM b), b AS (SELECT 1) SELECT * FROM a
WITH r AS (SELECT RAND() x) SELECT COUNT(*) FROM r a JOIN r b ON a.x = b.x
SELECT COUNT(DISTINCT x) FROM events, (SELECT RAND() x) r
SELECT id, (WITH o AS (SELECT id FROM orders WHERE event_id = e.id) SELECT (SELECT COUNT(*) FROM o)) FROM events e
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) SELECT COUNT(*), SUM(i) FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1001) SELECT COUNT(*) FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 0 UNION SELECT (i + 3) % 7 FROM n) SELECT a.i, b.i FROM n a JOIN n b ON a.i = b.i + 5
WITH RECURSIVE f (a, b) AS (SELECT 0, 1 UNION ALL SELECT b, a + b FROM f WHERE b < 50) SELECT * FROM f
WITH RECURSIVE p AS (SELECT id, CAST(name AS CHAR(99)) path FROM events WHERE id = 1 UNION ALL SELECT e.id, CONCAT(path, '/', name) FROM events e JOIN p ON e.id = p.id + 1) SELECT * FROM p
WITH RECURSIVE d (day) AS (SELECT DATE '2027-02-27' UNION ALL SELECT day + INTERVAL 1 DAY FROM d WHERE day < '2027-03-03') SELECT day, name FROM d LEFT JOIN events ON starts = day
WITH RECURSIVE s (t) AS (SELECT 'a' UNION ALL SELECT CONCAT(t, 'a') FROM s WHERE LENGTH(t) < 3) SELECT * FROM s
WITH RECURSIVE n AS (SELECT 1 UNION SELECT 2) SELECT * FROM n
WITH RECURSIVE n AS (SELECT * FROM n) SELECT * FROM n
WITH RECURSIVE n AS (SELECT * FROM n UNION SELECT 1) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT MAX(i) FROM n) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT a.i FROM n a, n b) SELECT * FROM n
WITH RECURSIVE n (i) AS (SELECT 1 UNION SELECT (SELECT i FROM n)) SELECT * FROM n

# Windows
SELECT id, ROW_NUMBER() OVER (PARTITION BY event_id ORDER BY id DESC) FROM orders
SELECT id, RANK() OVER w, DENSE_RANK() OVER w, PERCENT_RANK() OVER w, CUME_DIST() OVER w FROM orders WINDOW w AS (ORDER BY total)
SELECT id, NTILE(3) OVER (ORDER BY id), NTILE(20) OVER (ORDER BY id) FROM orders
SELECT id, LAG(total) OVER w, LEAD(buyer, 2, 'none') OVER w, LAG(quantity, 1, 0.5) OVER w FROM orders WINDOW w AS (ORDER BY id)
SELECT id, SUM(total) OVER (), SUM(total) OVER (ORDER BY quantity), COUNT(*) OVER (PARTITION BY buyer) FROM orders
SELECT id, AVG(total) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), MAX(total) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING) FROM orders
SELECT id, SUM(quantity) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM orders
SELECT id, SUM(id) OVER (ORDER BY total RANGE BETWEEN 25 PRECEDING AND 20 FOLLOWING), COUNT(*) OVER (ORDER BY quantity DESC RANGE BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM orders
SELECT id, COUNT(*) OVER (ORDER BY starts RANGE INTERVAL 2 DAY PRECEDING) FROM events
SELECT id, FIRST_VALUE(buyer) OVER w, LAST_VALUE(buyer) OVER w, NTH_VALUE(buyer, 2) OVER (w ROWS 2 PRECEDING) FROM orders WINDOW p AS (PARTITION BY event_id), w AS (p ORDER BY id)
SELECT buyer, SUM(total), RANK() OVER (ORDER BY SUM(total) DESC), SUM(SUM(total)) OVER () FROM orders GROUP BY buyer HAVING COUNT(total) > 0
SELECT * FROM (SELECT id, event_id, ROW_NUMBER() OVER (PARTITION BY event_id ORDER BY id) n FROM orders) r WHERE id > 10 AND event_id = 1
SELECT id FROM orders ORDER BY ROW_NUMBER() OVER (ORDER BY buyer, id) LIMIT 3
SELECT DISTINCT COUNT(*) OVER (PARTITION BY buyer) FROM orders
SELECT id, ROW_NUMBER() OVER () FROM unused
SELECT id FROM orders WHERE RANK() OVER () = 1
SELECT RANK() OVER () r FROM orders HAVING r = 1
SELECT SUM(RANK() OVER ()) FROM orders
SELECT RANK() OVER missing FROM orders
SELECT RANK() OVER a FROM orders WINDOW a AS (b), b AS (a)
SELECT RANK() OVER (a ORDER BY id) FROM orders WINDOW a AS (ORDER BY total)
SELECT SUM(id) OVER (ORDER BY buyer RANGE 1 PRECEDING) FROM orders
SELECT SUM(id) OVER (ROWS BETWEEN UNBOUNDED FOLLOWING AND CURRENT ROW) FROM orders
SELECT SUM(id) OVER (ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW) FROM orders
SELECT SUM(DISTINCT id) OVER () FROM orders
SELECT NTILE(0) OVER () FROM orders

# Views
CREATE VIEW sales AS SELECT e.id, e.name, SUM(o.total) AS revenue FROM events e LEFT JOIN orders o ON o.event_id = e.id GROUP BY e.id
CREATE VIEW best_sales (event, amount) AS SELECT name, revenue FROM sales WHERE revenue > 80
CREATE VIEW all_notes AS SELECT * FROM notes
CREATE VIEW event_orders AS SELECT e.id, o.id AS order_id FROM events e LEFT JOIN orders o ON o.event_id = e.id
SELECT * FROM sales ORDER BY id DESC LIMIT 3
SELECT * FROM sales WHERE id = 2
SELECT test.best_sales.event, amount FROM best_sales
SELECT s.name, n.body FROM all_notes n JOIN sales s USING (id)
SELECT * FROM event_orders WHERE order_id IS NULL
SELECT * FROM event_orders WHERE order_id IN (10, 13)
ALTER TABLE notes ADD COLUMN author INT FIRST
SELECT * FROM all_notes
DROP TABLE notes
SELECT * FROM all_notes

# Inputs that are large enough for prefix sorts, adaptive joins and the choices that are made at run time
SET cte_max_recursion_depth = 5000
CREATE TABLE many (id INT PRIMARY KEY, k INT, amount DECIMAL(30,2), word VARCHAR(40), day DATE, KEY (k), KEY (word))
INSERT INTO many WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000) SELECT i, NULLIF(i * 7919 % 2003 - 500, 7), IF(i % 2, 1000000000000000000000, -90) + i * 31 % 997 / 4, CONCAT(ELT(i % 4, 'a common prefix ', 'É', 'e'), MD5(i)), '2027-01-01' + INTERVAL i % 5 DAY FROM n
SELECT id FROM many ORDER BY amount DESC, id
SELECT id FROM many ORDER BY day DESC, word, k DESC, id
SELECT id, amount FROM many ORDER BY k, id LIMIT 5
SELECT id, amount FROM many ORDER BY k, id LIMIT 2500, 5
SELECT id, amount FROM many ORDER BY amount, id DESC LIMIT 100, 200
SELECT id, day FROM many WHERE k < -495 ORDER BY id DESC LIMIT 4
SELECT id, day FROM many WHERE k > -495 ORDER BY id DESC LIMIT 4
SELECT SUM(amount) FROM many WHERE k > 1400
SELECT SUM(amount) FROM many WHERE k > -400
SELECT COUNT(*), SUM(b.amount) FROM many a LEFT JOIN many b ON b.id = a.k
SELECT SUM(k IN (SELECT id FROM many WHERE day > '2027-01-02')), SUM(id NOT IN (SELECT k FROM many)) FROM many
SELECT id FROM many WHERE k = 3 OR id < 4 OR word LIKE 'e00%'
SELECT id, SUM(k) OVER w, COUNT(word) OVER w, MIN(k) OVER w FROM many WINDOW w AS (PARTITION BY day ORDER BY id ROWS BETWEEN 70 PRECEDING AND 3 FOLLOWING)
SELECT e.id, g.n FROM events e LEFT JOIN (SELECT DAY(day) d, COUNT(*) n FROM many GROUP BY d) g ON g.d = e.id
SELECT e.id, g.n FROM events e LEFT JOIN (SELECT quantity, COUNT(*) n FROM orders GROUP BY quantity) g ON g.quantity = e.id
SELECT YEAR(starts) + 0 AS y, COUNT(*) FROM events GROUP BY y ORDER BY y
