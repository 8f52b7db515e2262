CREATE TABLE f (id INT PRIMARY KEY, a FLOAT(10,2), d DOUBLE, e FLOAT, k DOUBLE UNIQUE)
INSERT INTO f VALUES (1, 19.99, -0e0, -0e0, -0e0), (2, -0e0, '-0', -0.0, 1), (3, -0.001, 0, 0, 2)
SELECT id, CONCAT(a), CONCAT(d), CONCAT(e), CONCAT(k), d = 0 FROM f
INSERT INTO f (id, k) VALUES (4, 0)
SELECT COUNT(DISTINCT d) FROM f
UPDATE f SET d = 0
SELECT id FROM f WHERE a BETWEEN 19.99 AND 19.99
SELECT id FROM f WHERE a BETWEEN 19.99 AND 20
SELECT id FROM f WHERE a BETWEEN 19 AND 19.99
SELECT JSON_SEARCH('["a", "b", ["b"]]', 'all', 'b', NULL, '$[last]'), JSON_SEARCH('["a", "b"]', 'all', 'b', NULL, '$[1 to last]')
SELECT JSON_SEARCH('{"k": ["a", "b", "c"]}', 'one', 'b', NULL, '$.k[last-1]')
SELECT 'ss' REGEXP '^[ß]$', 'ß' REGEXP '^s+$', 'ß' REGEXP '^[s][s]$', 'ss' REGEXP '^\\xdf$', 'ss' REGEXP '^\\Qß\\E$', 'ß' REGEXP '^\\x73s$'
SELECT 'sß' REGEXP '^sss$', 'ßs' REGEXP '^sß$', 'ss' REGEXP '^ß+$', 'ß' REGEXP '^ss?$', 'ﬃ' REGEXP '^fﬁ$', 'a.b' REGEXP '\\Q.\\E', 'aA' REGEXP '(a)\\1'
SELECT REGEXP_LIKE('ss', '(?i)^ß$', 'c'), 'ss' REGEXP '(?-i)^ß$', 'ass' REGEXP '(?-i:a)ß', REGEXP_LIKE('ass', '((?i)a)ß', 'c')
SET @d = 1.50
SELECT CONCAT(@d), CONCAT(@d + 1), CONCAT(@d * 2), CONCAT(@d / 7), CONCAT(ROUND(@d)), CONCAT(-@d), CONCAT(ABS(@d)), CONCAT(@d % 1)
SET @e = @d + 1, @f = @d
SELECT CONCAT(@e), CONCAT(@f), @d = 1.5, JSON_ARRAY(@d), CAST(@d AS CHAR)
CREATE TABLE s (t VARCHAR(60))
INSERT INTO s VALUES (@d + 1), (@d / 3), (@d), (@d * 2)
SELECT t FROM s
CREATE TABLE u (v INT UNIQUE)
INSERT INTO u VALUES (1), (@c := 2), (1)
SELECT @c + 0
SET @g = 1, @h = (SELECT 1 UNION SELECT 2)
SELECT @g IS NULL
