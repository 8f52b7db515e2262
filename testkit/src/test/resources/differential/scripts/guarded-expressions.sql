# A merged view computes only the rows and columns that are read
CREATE TABLE item (id INT PRIMARY KEY, kind VARCHAR(10), body TEXT, code VARCHAR(10), capacity INT UNSIGNED, sold INT UNSIGNED)
CREATE TABLE result (number INT)
CREATE TABLE event (id INT PRIMARY KEY, seat INT)
CREATE VIEW item_view AS SELECT id, kind, body->>'$.seat' AS seat, capacity - sold AS free, 7 AS fixed FROM item
CREATE VIEW outer_view AS SELECT id, kind, seat, free * 2 AS twice FROM item_view
INSERT INTO item VALUES (1, 'valid', '{"seat": 7}', '15', 10, 5), (2, 'other', 'plain text', 'none', 0, 2), (3, 'valid', '{"seat": 4}', '3', 9, 8), (4, 'valid', '{}', '3', 9, 8)
INSERT INTO event VALUES (1, 7), (2, 4), (3, NULL), (5, 7)
SELECT seat FROM item_view WHERE kind = 'valid' ORDER BY id
SELECT COUNT(*) FROM item_view
SELECT * FROM outer_view WHERE kind = 'valid' ORDER BY twice, id DESC
SELECT * FROM outer_view ORDER BY id LIMIT 1
SELECT DISTINCT twice FROM outer_view WHERE kind = 'valid' ORDER BY 1
SELECT free, COUNT(*), MAX(seat) FROM item_view WHERE kind = 'valid' GROUP BY free WITH ROLLUP
SELECT id, seat, SUM(free) FROM item_view WHERE kind = 'valid' GROUP BY id HAVING seat > 4
SELECT id, free, SUM(free) OVER (ORDER BY free, id), LAG(seat) OVER (ORDER BY id) FROM item_view WHERE kind = 'valid' ORDER BY id
SELECT MIN(free), MAX(fixed) FROM item_view WHERE kind = 'valid'
SELECT e.id, v.fixed, v.seat FROM event e LEFT JOIN item_view v ON v.id = e.id AND v.kind = 'valid' ORDER BY e.id
SELECT e.id, v.twice FROM event e LEFT JOIN outer_view v ON v.kind = 'valid' AND v.seat = e.seat ORDER BY e.id
SELECT e.id FROM event e LEFT JOIN item_view v ON v.id = e.id WHERE v.fixed IS NULL
SELECT * FROM (SELECT id, seat FROM item_view WHERE kind = 'valid' ORDER BY id LIMIT 2) d JOIN event USING (seat) ORDER BY event.id
SELECT * FROM (SELECT DISTINCT free FROM item_view WHERE kind = 'valid') d ORDER BY free
SELECT id FROM event WHERE seat IN (SELECT seat FROM item_view WHERE kind = 'valid') ORDER BY id
SELECT id FROM event WHERE seat NOT IN (SELECT free FROM item_view WHERE kind = 'valid') ORDER BY id
SELECT id FROM item_view v WHERE kind = 'valid' AND EXISTS (SELECT * FROM event WHERE event.id = v.free) ORDER BY id
SELECT id, (SELECT v.free), (SELECT MAX(id) FROM event WHERE event.seat = v.seat) FROM item_view v WHERE kind = 'valid' ORDER BY id
SELECT free FROM item_view WHERE kind = 'valid' UNION SELECT twice FROM outer_view WHERE kind = 'valid' ORDER BY 1
SELECT e.id, d.total FROM event e, LATERAL (SELECT kind, capacity - sold + e.id AS total FROM item) d WHERE d.kind = 'valid' ORDER BY 2, 1
SELECT free FROM (SELECT *, capacity - sold AS free FROM item) d WHERE capacity >= sold ORDER BY id
WITH d AS (SELECT capacity, sold, capacity - sold AS free FROM item) SELECT MAX(CASE WHEN capacity >= sold THEN free END) FROM d
WITH RECURSIVE d AS (SELECT kind, capacity - sold AS free FROM item) SELECT a.free, b.free FROM d a, d b WHERE a.kind = 'valid' AND b.kind = 'valid' ORDER BY 1, 2
INSERT INTO result SELECT number FROM (SELECT code, CAST(code AS SIGNED) AS number FROM item) d WHERE code REGEXP '^[0-9]+$'
INSERT INTO result SELECT percent FROM (SELECT capacity, 100 * sold / capacity AS percent FROM item) d WHERE capacity > 0
UPDATE event JOIN item_view v USING (id) SET event.seat = v.free WHERE v.kind = 'valid'
SELECT * FROM event ORDER BY id
# A row that is read still raises its error
SELECT seat FROM item_view
SELECT id FROM outer_view WHERE twice > 0
# An operand of OR is evaluated only after its guard
CREATE TABLE setting_kind (id INT PRIMARY KEY, kind VARCHAR(5))
CREATE TABLE setting (id INT PRIMARY KEY, body VARCHAR(20), n INT, KEY (n))
INSERT INTO setting_kind VALUES (1, 'json'), (2, 'text')
INSERT INTO setting VALUES (1, '[2]', 1), (2, 'abc', 2)
SELECT s.id FROM setting_kind k JOIN setting s ON s.id = k.id WHERE (k.kind = 'json' AND JSON_EXTRACT(s.body, '$[0]') > 1) OR (k.kind = 'text' AND s.body = 'abc') ORDER BY s.id
SELECT s.id FROM setting_kind k JOIN setting s ON s.id = k.id WHERE (k.kind = 'int' AND s.body > 1) OR (k.kind = 'text' AND s.body = 'abc')
UPDATE setting_kind k JOIN setting s ON s.id = k.id SET s.n = 3 WHERE (k.kind = 'int' AND s.body > 1) OR (k.kind = 'text' AND s.body = 'abc')
SELECT s.id, e.id FROM setting s STRAIGHT_JOIN event e WHERE (s.id = 1 AND e.id = JSON_LENGTH(s.body)) OR (s.id = 2 AND e.id = 5) ORDER BY 1
SELECT s.id FROM setting_kind k JOIN setting s ON s.id = k.id WHERE (k.kind = 'text' AND JSON_EXTRACT(s.body, '$[0]') > 1) OR (k.kind = 'json' AND s.body = 'abc')
