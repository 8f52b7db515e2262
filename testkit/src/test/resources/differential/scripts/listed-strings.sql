# BETWEEN, IN and CASE derive one type and collation from all their operands.
CREATE TABLE offers (id INT PRIMARY KEY, code VARCHAR(9) COLLATE utf8mb4_bin, label VARCHAR(9), raw VARBINARY(9), typed VARCHAR(20), starts DATE, ends DATETIME)
INSERT INTO offers VALUES (1, 'k', 'M', 'k', '2026-3-9', '2026-03-01', '2026-04-01 10:00:00'), (2, 'M', 'm', 'M', '2026-11-30', NULL, '2026-01-01')
SELECT id, 'M' BETWEEN code AND 'z', 'M' BETWEEN 'a' AND code, label BETWEEN 'a' AND code, label BETWEEN 'a' AND raw FROM offers
SELECT id, 'm' IN (code, 'M'), label IN ('x' COLLATE utf8mb4_bin, 'm'), label NOT IN (raw, 'm'), label IN (BINARY 'x', 'm') FROM offers
SELECT id, CASE label WHEN code THEN 1 WHEN 'm' THEN 2 END, label IN (code, 'm', NULL) FROM offers
SELECT id, '2026-3-9' BETWEEN starts AND '2026-10-01', '2026-3-9' BETWEEN '2026-03-20' AND ends FROM offers
SELECT id, typed BETWEEN DATE '2026-01-01' AND '2026-10-01', typed IN (starts, '2026-03-09'), typed IN (ends, '2026-03-09', NULL) FROM offers

ALTER TABLE offers ADD KEY (label), ADD KEY (typed), ADD KEY (starts)
SELECT id FROM offers WHERE label NOT IN ('x' COLLATE utf8mb4_bin, 'm')
SELECT id FROM offers WHERE label BETWEEN 'Z' AND 'z' COLLATE utf8mb4_bin
SELECT id FROM offers WHERE typed BETWEEN starts AND '2026-10-01'
SELECT id FROM offers WHERE '2026-3-9' BETWEEN starts AND '2026-10-01'
