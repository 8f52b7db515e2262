DROP TABLE IF EXISTS timed_orders, timed_customers, timed_items, timed_events, timed_venues, timed_documents, timed_imports, timed_digits,
  timed_tickets;
CREATE TABLE timed_digits (n INT PRIMARY KEY);
INSERT INTO timed_digits WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 999) SELECT n FROM s;
CREATE OR REPLACE VIEW timed_numbers AS SELECT a.n * 1000 + b.n AS n FROM timed_digits a, timed_digits b WHERE a.n < {rows} / 1000;
CREATE TABLE timed_venues (id INT PRIMARY KEY, city VARCHAR(30) NOT NULL);
CREATE TABLE timed_events (id INT PRIMARY KEY, venue_id INT NOT NULL, name VARCHAR(60) NOT NULL, KEY (venue_id));
CREATE TABLE timed_customers (id INT PRIMARY KEY, email VARCHAR(80) NOT NULL UNIQUE, country INT NOT NULL, name VARCHAR(60));
CREATE TABLE timed_orders (id INT PRIMARY KEY, customer_id INT NOT NULL, event_id INT NOT NULL, status VARCHAR(10) NOT NULL,
  total DECIMAL(10,2) NOT NULL, created DATETIME NOT NULL, note VARCHAR(100),
  KEY (customer_id), KEY (event_id), KEY (status), KEY (created));
CREATE TABLE timed_items (order_id INT, line INT, quantity INT NOT NULL, PRIMARY KEY (order_id, line));
CREATE TABLE timed_tickets (id INT PRIMARY KEY, event_id INT NOT NULL, state VARCHAR(10) NOT NULL, price INT NOT NULL,
  section INT NOT NULL, expires DATETIME, order_id INT, KEY (event_id, state, price), KEY (section, expires), KEY (order_id));
CREATE OR REPLACE VIEW timed_sales AS SELECT o.*, c.email, c.country FROM timed_orders o JOIN timed_customers c ON c.id = o.customer_id;
CREATE TABLE timed_documents (id INT PRIMARY KEY, version INT NOT NULL, attributes JSON, body MEDIUMTEXT);
CREATE TABLE timed_imports (id INT PRIMARY KEY, batch INT NOT NULL, code VARCHAR(40), price DECIMAL(8,2), KEY (batch), UNIQUE KEY (code));
INSERT INTO timed_venues SELECT n, CONCAT('city ', n % 20) FROM timed_digits WHERE n < 50;
INSERT INTO timed_events SELECT n, n % 50, CONCAT('event ', n) FROM timed_digits;
INSERT INTO timed_customers SELECT n, CONCAT('user', n, '@example.com'), n % 97, MD5(n) FROM timed_numbers WHERE n < {rows} / 10;
INSERT INTO timed_orders SELECT n, CRC32(n) % ({rows} * 9 DIV 100), FLOOR(POW(1000, CRC32(-n) / 4294967296)),
  IF(n % 1000 = 7, 'disputed', IF(n % 10 = 3, 'refunded', 'paid')), CRC32(n) % 50000 / 100,
  '2024-01-01' + INTERVAL n * 30 SECOND, MD5(n) FROM timed_numbers WHERE n < {half} ORDER BY n;
INSERT INTO timed_orders SELECT id + {half}, (customer_id + id) % ({rows} * 9 DIV 100), event_id, status, total + 1,
  created + INTERVAL {half} * 30 SECOND, MD5(note) FROM timed_orders;
INSERT INTO timed_items SELECT n DIV 4 * 4, n % 4, n % 7 FROM timed_numbers ORDER BY n;
INSERT INTO timed_tickets SELECT n, n DIV 2000, IF(n % 101 = 0, 'held', IF(n % 3 = 0, 'sold', 'free')), CRC32(n) % 200, n % 12,
  '2024-01-01' + INTERVAL n MINUTE, IF(n % 3 = 0, n, NULL) FROM timed_numbers WHERE n < {rows} / 4 ORDER BY n;
INSERT INTO timed_documents SELECT n, 0, JSON_OBJECT('kind', n % 10, 'tags', JSON_ARRAY(MD5(n), n)), REPEAT(MD5(n), 500)
  FROM timed_numbers WHERE n < {rows} / 200;
ANALYZE TABLE timed_orders, timed_customers, timed_items, timed_events, timed_venues, timed_documents, timed_tickets;
