# Wildcards are fixed at creation.
CREATE TABLE seats (id INT AUTO_INCREMENT PRIMARY KEY, state VARCHAR(8) NOT NULL DEFAULT 'free', price INT, secret INT DEFAULT 7)
CREATE TABLE holds (id INT PRIMARY KEY, owner VARCHAR(8))
INSERT INTO seats (state, price) VALUES ('free', 10), ('sold', 20), ('free', 30)
INSERT INTO holds VALUES (1, 'a'), (9, 'b')
CREATE VIEW everything AS SELECT*FROM seats
CREATE VIEW listed AS TABLE holds
CREATE VIEW joined AS SELECT * FROM seats RIGHT JOIN holds USING (id)
CREATE VIEW united AS WITH c AS (SELECT h.* FROM holds h) SELECT * FROM c UNION SELECT * FROM (SELECT 1 + 1, COUNT(*) FROM seats) x
ALTER TABLE holds ADD extra INT DEFAULT 5 FIRST
SELECT * FROM everything
SELECT * FROM listed
SELECT * FROM joined
SELECT * FROM united

# Writes see the rows and column names of the view.
CREATE VIEW offers (state, number) AS SELECT s.price, s.id FROM seats s WHERE s.state = 'free'
INSERT INTO offers VALUES (40, NULL)
INSERT INTO offers SET number = 8, state = number + 1
INSERT INTO offers (secret) VALUES (1)
REPLACE INTO offers VALUES (11, 1)
UPDATE offers SET state = state + 1 WHERE number = 2
UPDATE offers o SET o.state = state + 1, number = state + 100 ORDER BY state DESC LIMIT 2
UPDATE offers SET state = 0 WHERE EXISTS (SELECT 1 FROM holds WHERE id = number)
UPDATE offers SET price = 1
DELETE FROM offers WHERE secret = 7
SELECT * FROM seats
DELETE FROM offers WHERE offers.state > 10
UPDATE everything SET price = price + 1 WHERE id = 2
SELECT * FROM seats
SELECT table_name, is_updatable FROM information_schema.views WHERE table_schema = DATABASE() AND table_name IN ('offers', 'united')
