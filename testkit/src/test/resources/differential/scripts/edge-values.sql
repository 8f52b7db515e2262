CREATE TABLE tickets (id INT PRIMARY KEY, price FLOAT(10,2))
INSERT INTO tickets VALUES (1, 24.95)
SELECT id FROM tickets WHERE price = 24.95
SELECT id FROM tickets WHERE price = 24.95e0
SELECT id FROM tickets WHERE price = '24.95'
DELETE FROM tickets WHERE price = 24.95e0
CREATE TABLE passes (id INT, valid_until DATE, amount INT)
INSERT INTO passes VALUES (1, '2025-03-01', 5), (2, '2025-03-10', 7), (3, '9999-12-31', 100)
SELECT id, SUM(amount) OVER (ORDER BY valid_until RANGE BETWEEN CURRENT ROW AND INTERVAL 30 DAY FOLLOWING) FROM passes ORDER BY id
SELECT id, COUNT(*) OVER (ORDER BY valid_until DESC RANGE INTERVAL 30 DAY PRECEDING) FROM passes ORDER BY id
SELECT sold_at FROM JSON_TABLE('[{"at": "2025-03-01T18:30:00Z"}]', '$[*]' COLUMNS (sold_at DATETIME PATH '$.at')) sales
CREATE TABLE doors (opens_at TIME)
INSERT INTO doors VALUES ('09:00:00'), ('21:00:00')
SET timestamp = UNIX_TIMESTAMP('2025-03-01 12:00:00')
SELECT opens_at FROM doors WHERE opens_at <= NOW() + INTERVAL 1 DAY
DELETE FROM doors WHERE opens_at > NOW() + INTERVAL 13 HOUR
CREATE TABLE meters (reading FLOAT, reading_text VARCHAR(20))
INSERT INTO meters VALUES (7654321, NULL)
UPDATE meters SET reading_text = reading
SELECT reading_text FROM meters
CREATE TABLE orders (state ENUM('paid', 'open') NOT NULL)
INSERT IGNORE INTO orders VALUES (NULL)
SELECT state, state + 0 FROM orders
SELECT JSON_SEARCH('["Balcony"]', 'one', 'balcony' COLLATE utf8mb4_0900_ai_ci)
SELECT INSTR('soirée', 'ee'), LOCATE('matinee', 'la matinée'), POSITION('é' IN 'scene')
CREATE TABLE events (document JSON, capacity INT AS (document->'$.capacity'))
INSERT INTO events (document) VALUES ('{"capacity": 8.5}')
SELECT capacity FROM events
CREATE TABLE stamps (stamp BIGINT)
INSERT INTO stamps VALUES (TIMESTAMP'2025-03-01 18:29:59.7')
SELECT stamp FROM stamps
SELECT CAST(CAST('9999-12-31 23:59:59.9' AS DATETIME(1)) AS SIGNED)
CREATE TABLE scans (scanned_at TIMESTAMP, scan_date DATE AS (DATE(scanned_at)) VIRTUAL)
INSERT INTO scans (scanned_at) VALUES ('2025-03-01 22:00:00')
SET time_zone = '+05:00'
SELECT scan_date, DATE(scanned_at) FROM scans
CREATE TABLE notes (body VARCHAR(20))
INSERT IGNORE INTO notes VALUES (X'6F6BFF6E6F')
SELECT HEX(body) FROM notes
SELECT CAST(CAST('"2025-03-01T18:30:00+02:00"' AS JSON) AS DATETIME), CAST(CAST('20250301' AS JSON) AS DATE)
CREATE TABLE rooms (code INT(5) ZEROFILL)
INSERT INTO rooms VALUES (37)
CREATE VIEW room_codes AS SELECT code FROM rooms
CREATE TABLE room_copy AS SELECT code FROM room_codes
SELECT code FROM room_copy
DROP TABLE rooms
DESCRIBE room_codes
SELECT REGEXP_LIKE('q', '^[[:^digit:]]$'), 'Fuß' REGEXP 'fuss'
SET @show_date = DATE'2025-03-01'
SELECT @show_date + 0
CREATE TABLE quantities (quantity VARCHAR(9))
INSERT INTO quantities VALUES ('4'), ('4.0'), ('04')
SELECT SUM(DISTINCT quantity) FROM quantities
SELECT JSON_REMOVE('{"row": 3, "seat": 9}', '$.row[0]'), JSON_KEYS('{"row": 3}', '$[0]'), JSON_ARRAY_INSERT('{"rows": [3]}', '$[0].rows[0]', 2)
SELECT label FROM JSON_TABLE('{}', '$' COLUMNS (label VARCHAR(9) PATH '$.label' DEFAULT 'null' ON EMPTY)) labels
CREATE TABLE codes (short_code BINARY(1), long_code BINARY(3))
INSERT INTO codes VALUES ('k', 'k')
SELECT HEX(code) FROM (SELECT short_code code FROM codes UNION SELECT long_code FROM codes) merged
CREATE TABLE settings (id INT PRIMARY KEY, setting JSON)
INSERT INTO settings VALUES (1, '7')
INSERT INTO settings VALUES (1, '7.0') ON DUPLICATE KEY UPDATE setting = VALUES(setting)
SELECT STR_TO_DATE('2025 366', '%Y %j')
SELECT CAST(8385959.7 AS TIME)
SELECT TIMEDIFF('0000-00-00 00:00:00', '2025-03-01 00:00:00')
SELECT HOUR('20250230010203')
SELECT YEARWEEK('0001-01-01')
SELECT TRUNCATE(4.567, 1.5)
SELECT 'ab' LIKE 'a_' ESCAPE NULL
SELECT CAST('\n7' AS SIGNED)
SELECT -TIME'01:02:03.40'
CREATE VIEW row_numbers AS WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 3) SELECT n FROM numbers
CREATE TABLE venues (id INT PRIMARY KEY)
CREATE TABLE shows (id INT PRIMARY KEY, venue_id INT, title VARCHAR(20), FOREIGN KEY (venue_id) REFERENCES venues (id))
CREATE INDEX by_venue ON shows (venue_id DESC, title)
DROP INDEX by_venue ON shows
CREATE TABLE genres (name VARCHAR(9))
INSERT INTO genres VALUES ('jazz')
SELECT name FROM (SELECT 'jazz' COLLATE utf8mb4_unicode_ci AS genre) selected JOIN genres ON genre = name
SELECT TIMESTAMP'2025-03-01 18:30:00+02:00'
CREATE TABLE buyers (email VARCHAR(40) UNIQUE, name VARCHAR(20))
SELECT email, name FROM buyers WHERE email IS NOT NULL GROUP BY email
SELECT (SELECT 4, 5) IN ((4, 5), (6, 7))
CREATE TABLE bids (lot INT, amount INT)
INSERT INTO bids VALUES (1, 10)
SELECT 1 FROM (SELECT 3 AS level) levels HAVING (SELECT levels.level) = 3
SELECT lot, (SELECT MAX(SUM(outer_bids.amount)) FROM bids) FROM bids outer_bids GROUP BY lot
CREATE TABLE logins (logged_at TIMESTAMP NULL DEFAULT CURRENT_TIMESTAMP, score INT)
SELECT DEFAULT(logged_at) FROM logins
SELECT score, (SELECT 1) AS score FROM logins ORDER BY score
SELECT CAST('4' AS FLOAT8)
PREPARE page FROM 'SELECT score FROM logins LIMIT ?'
EXECUTE page USING @unset
SELECT 'ab' REGEXP 'a(?#comment)b'
CREATE TABLE halls (id INT PRIMARY KEY)
CREATE TABLE stages (hall_id INT, FOREIGN KEY (hall_id) REFERENCES halls (id) ON DELETE SET DEFAULT)
CREATE TABLE carts (id INT PRIMARY KEY, net INT, gross INT)
CREATE TABLE prices (id INT PRIMARY KEY, price INT)
INSERT INTO carts VALUES (1, 0, 0)
INSERT INTO prices VALUES (1, 50)
UPDATE carts JOIN prices USING (id) SET net = price, gross = net * 2
SELECT net, gross FROM carts
SELECT CEIL(LOG(3, 9)), EXP(1)
SET time_zone = '+02:00'
CREATE TABLE fares (id INT PRIMARY KEY, price FLOAT(10,2), plain FLOAT(10,2), KEY (price))
INSERT INTO fares VALUES (1, 24.95, 24.95), (2, 1.1, 1.1), (3, 30, 30)
SELECT id FROM fares WHERE price = 24.95e0
SELECT id FROM fares WHERE plain BETWEEN 1 AND 24.95
SELECT id FROM fares WHERE NOT 24.95e0 <> plain OR plain IN (1.1e0) ORDER BY id
SELECT id FROM fares WHERE plain > 24.95e0
SELECT id FROM fares WHERE plain = 24.951e0
SELECT plain = 24.95e0 FROM fares ORDER BY id
INSERT INTO passes VALUES (4, NULL, 1), (5, '0001-01-02', 2)
SELECT id, COUNT(*) OVER (ORDER BY valid_until RANGE BETWEEN INTERVAL 1 DAY PRECEDING AND INTERVAL 1 DAY FOLLOWING) FROM passes ORDER BY id
SELECT id, COUNT(*) OVER (ORDER BY valid_until DESC RANGE BETWEEN INTERVAL 1 DAY PRECEDING AND CURRENT ROW) FROM passes ORDER BY id
SELECT opens_at FROM doors WHERE opens_at <= FROM_UNIXTIME(UNIX_TIMESTAMP() + 86400) ORDER BY 1
SELECT opens_at FROM doors WHERE opens_at <= CAST('2025-03-02 12:00:00' AS DATETIME)
SET time_zone = '+05:00'
SELECT COUNT(*) FROM scans WHERE scan_date = '2025-03-02'
SELECT scan_date, COUNT(*) FROM (SELECT * FROM scans) copied GROUP BY scan_date
SELECT scan_date FROM fares LEFT JOIN scans ON id = 1 ORDER BY id
SELECT JSON_EXTRACT('[[1], null, null]', '$**[0]'), JSON_REMOVE('[3, 4]', '$[0][last]'), JSON_SEARCH('{"r": "a"}', 'one', 'a', NULL, '$[0].r'), JSON_ARRAY((SELECT TRUE))
SELECT JSON_VALUE('"2025-03-01T18:30:00"', '$' RETURNING DATETIME), JSON_VALUE('"2025-03-01 18:30:00"', '$' RETURNING DATETIME), JSON_VALUE('20250301', '$' RETURNING DATE)
SELECT * FROM JSON_TABLE(JSON_ARRAY(X'6162'), '$[*]' COLUMNS (a VARCHAR(30) PATH '$')) t
SELECT 'fuss' REGEXP 'Fuß', REGEXP_REPLACE('Fuß x', 'ss', 'y'), 'ß' REGEXP '^s+$', 'ss' REGEXP '^ß+$', 'ss' REGEXP '^[ß]$', 'a' REGEXP '^[:alpha:]$', 'é' REGEXP '[[:word:]]', '$' REGEXP '[[:punct:]]', 'st' REGEXP '(?<first>st)', 'ÿ' REGEXP '\\x{ff}', ']' REGEXP '[]ss]', 'sss' REGEXP '^ss{2}$'
SELECT CAST('22.01.2020' AS DATE), CAST('1.2.3' AS DATE), CAST('2020.01.02 03:04:05' AS DATETIME), TIME('2020-01-01 23:59:59.9999999')
SELECT LN(3), LOG2(10), POW(10, 2.5), LOG10(1000), POW(2, 62), POW(10, 15), LOG(2, 8)
SELECT CONCAT(CASE WHEN FALSE THEN 1 / 3 ELSE 6 END), IF(id = 1, 1.50, id), CASE WHEN id = 1 THEN 1 / 3 ELSE IF(id = 2, 0.5, 6) END FROM fares ORDER BY id
SELECT -id AS id, id FROM fares ORDER BY id
PREPARE copy_fares FROM 'CREATE TABLE high_fares AS SELECT id, ? AS label FROM fares WHERE id > ?'
SET @label = 'high', @minimum = 2
EXECUTE copy_fares USING @label, @minimum
SELECT * FROM high_fares
INSERT INTO high_fares SELECT id, 'all' FROM fares
SELECT FOUND_ROWS()
CREATE TABLE badges (id INT AUTO_INCREMENT PRIMARY KEY, code VARCHAR(9))
CREATE VIEW badge_codes AS SELECT code FROM badges
INSERT INTO badge_codes VALUES ('1')
SELECT LAST_INSERT_ID()
ALTER TABLE shows DROP FOREIGN KEY shows_ibfk_1
ALTER TABLE shows ADD CONSTRAINT venue FOREIGN KEY (venue_id) REFERENCES venues (id)
DROP INDEX venue_id ON shows
ALTER TABLE shows DROP FOREIGN KEY venue
DROP INDEX venue ON shows
CREATE TABLE counters (id INT, serial_number INT AUTO_INCREMENT NULL UNIQUE KEY)
INSERT INTO counters VALUES (1, NULL), (2, DEFAULT)
INSERT INTO counters (id) VALUES (3)
INSERT INTO counters VALUES (4, 0)
SELECT id, serial_number IS NULL FROM counters ORDER BY id
CREATE TABLE shares (g INT, c INT, y DOUBLE, b VARCHAR(9))
INSERT INTO shares VALUES (1, 1, 20.6, '1'), (2, 2, 0, '7')
SELECT g, SUM(c) / 3 AS x FROM shares GROUP BY g HAVING x = 0.3333
SELECT g, SUM(c) / 3 AS x FROM shares GROUP BY g HAVING x * 3 > 0.99995 ORDER BY g
SELECT 0.3333 IN (SELECT SUM(c) / 3 FROM shares GROUP BY g), 1 / 3 IN (SELECT SUM(c) / 3 FROM shares GROUP BY g)
ALTER TABLE shares MODIFY y YEAR, MODIFY b BIT(8)
SELECT y + 0, b + 0 FROM shares ORDER BY g
CREATE TABLE zeros (id INT PRIMARY KEY, d DOUBLE, f FLOAT, KEY (d), KEY (f))
INSERT INTO zeros VALUES (1, -0e0, -0e0), (2, 0, 0), (3, 1.5, 1.5)
SELECT id, CONCAT(d) FROM zeros FORCE INDEX (d) WHERE d >= 0 ORDER BY id
SELECT id, CONCAT(f) FROM zeros FORCE INDEX (f) WHERE f >= 0 ORDER BY id
CREATE TABLE zero_keys (d DOUBLE PRIMARY KEY, k INT, KEY (k))
INSERT INTO zero_keys VALUES (-0e0, 1)
SELECT CONCAT(d) FROM zero_keys
SELECT CONCAT(d) FROM zero_keys FORCE INDEX (k) WHERE k = 1
SELECT CONCAT(SUM(-0e0)), CONCAT(AVG(-0e0)), CONCAT('-0' * 1), FORMAT(-0.001e0, 1), FORMAT(-0.001, 1)
SELECT CONCAT(0.1234567890123456789012345678901234567890)
SELECT CONCAT(0.12345678901234567890123456789012345678901234567890123456789012345678901234567890123456789)
SELECT CONCAT(LOG2(10)), CONCAT(LOG2(0.3)), CONCAT(LOG2(1.25)), CONCAT(LOG2(1024)), CONCAT(LOG2(1e-310)), CONCAT(LOG2(1e308))
CREATE TABLE flags (id INT AUTO_INCREMENT PRIMARY KEY, b BIT(8), y YEAR, label VARCHAR(9))
INSERT INTO flags (b, y, label) SELECT 65, 0, 'a' UNION ALL SELECT 66, 2020, 'b'
INSERT INTO flags (b) VALUES (67)
SELECT id FROM flags ORDER BY id
SELECT CONCAT(LAG(b) OVER w), CAST(MAX(b) OVER w AS CHAR), CONCAT(FIRST_VALUE(y) OVER w) FROM flags WINDOW w AS (ORDER BY id) ORDER BY id
UPDATE flags SET label = CONCAT(label, X'FF')
SELECT id FROM flags WHERE label = X'FF'
CREATE TABLE swedish_names (name VARCHAR(9) COLLATE utf8mb4_swedish_ci)
SET max_execution_time = 100
SELECT COUNT(*) FROM flags WHERE SLEEP(2) = 0
SET max_execution_time = 0
