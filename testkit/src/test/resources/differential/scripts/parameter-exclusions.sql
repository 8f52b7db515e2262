# Parameters that the random prepared statements keep as literals, in statements where MySQL's answer is stable.
CREATE TABLE operands (id INT PRIMARY KEY, t TINYINT, s SMALLINT, i INT, b BIGINT, u INT UNSIGNED, tm TIME(2), KEY (t), KEY (i DESC), KEY (b))
INSERT INTO operands VALUES (1, -128, -128, -2147483648, -2147483648, 0, '00:00:00'), (2, -1, -1, -1, -1, 4294967295, '-01:00:00'), (3, 0, 0, -128, 0, 7, NULL)
SET @a = -1, @b = -128, @c = -2147483648

PREPARE comparisons FROM 'SELECT id, t = ?, s < ?, i <= ?, b <=> ?, u > ? FROM operands'
EXECUTE comparisons USING @a, @a, @a, @a, @a
EXECUTE comparisons USING @b, @b, @b, @b, @b
EXECUTE comparisons USING @c, @c, @c, @c, @c

PREPARE ranges FROM 'SELECT 1, id FROM operands WHERE t >= ? UNION ALL SELECT 2, id FROM operands WHERE i > ? UNION ALL SELECT 3, id FROM operands WHERE b = ?'
EXECUTE ranges USING @a, @a, @a
EXECUTE ranges USING @b, @b, @b
EXECUTE ranges USING @c, @c, @c

PREPARE assignments FROM 'UPDATE operands SET t = ?, b = ? WHERE i != ?'
EXECUTE assignments USING @b, @c, @a
EXECUTE assignments USING @c, @a, @b
SELECT * FROM operands

PREPARE times FROM 'SELECT id FROM operands WHERE tm = ?'
SET @invalid = ''
EXECUTE times USING @invalid
