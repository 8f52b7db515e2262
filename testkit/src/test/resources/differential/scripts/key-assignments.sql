# Updates that assign a primary key: none stores NULL in it or loses another assignment.
CREATE TABLE tickets (id INT AUTO_INCREMENT PRIMARY KEY, price INT)
INSERT INTO tickets VALUES (4, 40), (5, 50)
UPDATE tickets SET id = DEFAULT WHERE id = 4
SELECT * FROM tickets
INSERT INTO tickets VALUES (5, 55) ON DUPLICATE KEY UPDATE id = DEFAULT
DELETE FROM tickets WHERE id = 0
INSERT INTO tickets VALUES (5, 55), (6, 60) ON DUPLICATE KEY UPDATE id = DEFAULT
SELECT * FROM tickets

UPDATE tickets a JOIN tickets b USING (id) SET a.id = a.id + 100, b.price = 1
UPDATE tickets a JOIN tickets b USING (id) SET b.price = 1, a.id = a.id + 100
UPDATE tickets a JOIN tickets b USING (id) SET a.id = b.id + 100
SELECT * FROM tickets

CREATE TABLE scans (id INT PRIMARY KEY, gate INT, FOREIGN KEY (id) REFERENCES tickets (id) ON UPDATE CASCADE)
INSERT INTO scans VALUES (100, 1)
UPDATE tickets t STRAIGHT_JOIN scans s ON s.id = t.id SET t.id = 200, s.gate = 2
SELECT * FROM tickets LEFT JOIN scans USING (id)

# An id reads as 0 until it is generated.
CREATE TABLE vouchers (id INT NULL AUTO_INCREMENT UNIQUE, code VARCHAR(9))
INSERT INTO vouchers SET code = CONCAT('a', id)
INSERT INTO vouchers VALUES (NULL, CONCAT('b', id)), (DEFAULT, CONCAT('c', id))
UPDATE vouchers SET id = NULL
SELECT code FROM vouchers
CREATE TABLE drafts (id INT AUTO_INCREMENT NULL UNIQUE)
INSERT INTO drafts VALUES (7)
UPDATE drafts SET id = DEFAULT
SELECT * FROM drafts
