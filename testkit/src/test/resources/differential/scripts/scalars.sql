# One statement a line, run in order on both servers.
SELECT 9223372036854775807 + 1
SELECT -9223372036854775808 DIV -1
SELECT CAST(0 AS UNSIGNED) - 1
SELECT 18446744073709551615 + 0, 18446744073709551615 > -1, -9223372036854775807 - 1, 18446744073709551615 % 10, - 18446744073709551615
SELECT -9223372036854775808
SELECT 1 / 3 * 3, 1 / 3 = 0.3333, 2 / 3, 1.00 / 3, 1 / 0, 5 % 0, 5 DIV 0
SELECT 1e308 * 10
SELECT CONCAT(1e15), CONCAT(1e14), CONCAT(1e-15), CONCAT(1e-16), CONCAT(0.1e0 + 0.2e0), CONCAT(123456789012345678e0), CONCAT(CAST(1.2345678 AS FLOAT)), PI()
SELECT x'41' + 0, x'41', b'101' | 2, x'41' = 'A', _latin1 x'e9', _utf8mb4'é' COLLATE utf8mb4_bin = 'e'
SELECT 'a' COLLATE utf8mb4_general_ci = 'a' COLLATE utf8mb4_unicode_ci
SELECT 'a' COLLATE latin1_bin
SELECT 'a' COLLATE nonexistent
SELECT 'ß' = 'ss', 'ß' COLLATE utf8mb4_general_ci = 's', 'a' COLLATE utf8mb4_0900_as_cs < 'A', 'a ' COLLATE utf8mb4_unicode_ci = 'Á', '😀' = '😁', BINARY 'a' = 'A'
SELECT 'a\t' COLLATE utf8mb4_bin < 'a', 'a \n' COLLATE utf8mb4_general_ci < 'a', 'a b' COLLATE utf8mb4_bin > 'a', '😀' COLLATE utf8mb4_unicode_ci = '😁'
SELECT CHAR_LENGTH('a😀b'), SUBSTRING('a😀b', 2, 1), REVERSE('a😀b'), 'a😀b' LIKE 'a_b', LPAD('😀', 3, '日本'), UPPER('ßÿ'), LOCATE('b', 'a😀b')
SELECT 'a%' LIKE 'a|%' ESCAPE '|', 'a\\' LIKE 'a\\', 10 LIKE '1%', NULL LIKE 'a'
SELECT 'a' LIKE 'a' ESCAPE 'ab'
SELECT CHARSET('a'), COLLATION(1), COERCIBILITY('a'), COLLATION(CONCAT(1, 2)), CHARSET(UNHEX('41'))
SELECT (1, NULL) = (1, 2), (1, NULL) = (2, 2), (1, NULL) < (2, 0), (1, 2) IN ((1, NULL), (3, 4)), NULL IN (1), 1 IN (NULL, 1)
SELECT (1, 2) = (1, 2, 3)
SELECT (1, 2) + 1
SELECT INTERVAL(5, 1, 5, 9), INTERVAL(NULL, 1), GREATEST('10', 9), LEAST(DATE '2024-01-02', '2024-1-3'), FIELD(2, 1, '2'), ISNULL(1 / 0)
SELECT no_such_function(1)
SELECT ABS(1, 2)
SELECT REPEAT('ab', 100000000) IS NULL, SPACE(-1), EXPORT_SET(5, 'y', 'n', '', 4)
SELECT CAST(1 AS DECIMAL(66, 0))
SELECT CAST(1 AS DECIMAL(2, 3))
SELECT NOW(7)
SELECT DATE '2023-02-29'
SELECT DATE('2023-02-29'), DATE('0000-00-00'), TIME('25:61:00'), CAST('2024-01-02x' AS DATE), CAST(240102 AS DATE), CAST(69 AS YEAR), YEAR('x')
SELECT DATE '9999-12-31' + INTERVAL 1 DAY, '2024-01-31' + INTERVAL 1 MONTH, 20240131 + INTERVAL 1 HOUR, TIME '10:00:00' + 1, TIMESTAMP '2024-01-02 03:04:05.60' + 0
SELECT DATE '2024-01-02' = 'nonsense'
SELECT NOW() = CURRENT_TIMESTAMP, CURDATE() = DATE(NOW()), TIMESTAMPDIFF(HOUR, UTC_TIMESTAMP(), NOW()), UNIX_TIMESTAMP() = UNIX_TIMESTAMP(NOW())
SELECT STR_TO_DATE('May 1st, 13', '%M %D, %y'), STR_TO_DATE('9:30:17.5', '%H:%i:%s.%f'), STR_TO_DATE('31/02/2024', '%d/%m/%Y'), GET_FORMAT(DATE, 'EUR')
SELECT PERIOD_ADD(202411, 3), PERIOD_DIFF(202402, 9912), FROM_UNIXTIME(0, '%Y %H'), TIMESTAMPADD(QUARTER, 1, '2024-11-30'), SEC_TO_TIME(9999999)
SELECT HEX(UUID_TO_BIN('6ccd780c-baba-1026-9564-5b8c656024db', 1)), BIN_TO_UUID(x'1026BABA6CCD780C95645B8C656024DB', 1), IS_UUID(UUID()), UUID() = UUID(), LENGTH(RANDOM_BYTES(5))
SELECT UUID_TO_BIN('x')
SELECT INET_ATON('192.0.2.1'), INET6_NTOA(INET6_ATON('2001:db8:0::1')), INET6_NTOA(INET6_ATON('::ffff:192.0.2.1')), IS_IPV4('192.0.2.256'), IS_IPV6('::1')
SELECT CONV('-1', 10, 16), CONV('zz', 36, -10), FORMAT(1234567.891, 2, 'de_DE'), SHA2('a', 1), CHAR(0x41, 256 USING utf8mb4), ROUND(2.5), ROUND(25e-1), ROUND(155, -1)
SELECT REGEXP_REPLACE('a b c', '([a-z]) ', '$1-', 1, 2), REGEXP_SUBSTR('ab cd', '[a-z]+', 2, 2), REGEXP_INSTR('ab ab', 'b', 1, 2, 1), REGEXP_LIKE('A', 'a', 'c')
SELECT CAST('{"a": 1,}' AS JSON)
SELECT JSON_EXTRACT('[]', 'a')
SELECT JSON_EXTRACT(1, '$')
SELECT JSON_SET('[]', '$[*]', 1)
SELECT JSON_REMOVE('[]', '$')
SELECT JSON_OBJECT(NULL, 1)
SELECT JSON_OBJECT('a')
SELECT CAST(CONCAT(REPEAT('[', 101), REPEAT(']', 101)) AS JSON)
SELECT CAST('{"b": 1.0, "a": 1e2, "a": 18446744073709551615, "é": "\\u001f\\n/"}' AS JSON), JSON_ARRAY(x'41', 1.50, TIME '1:2:3'), JSON_VALUE('{"a": "b"}', '$.a')
SET @integer = 5, @decimal = 1.50, @text = 'a', @date = DATE '2024-01-02'
SELECT @integer + 1, @decimal, @text = 'A', @date, @unset, @assigned := 2
SELECT @row := @row + 1 FROM (SELECT 1 UNION SELECT 2) x, (SELECT @row := 0) y

CREATE TABLE kinds (id INT PRIMARY KEY, y YEAR, bits BIT(10), fl FLOAT, big BIGINT UNSIGNED, dt DATE, j JSON, KEY (y), KEY (bits), KEY (fl), KEY (big), KEY (dt))
INSERT INTO kinds VALUES (1, 24, b'101', 1.1, 18446744073709551615, '2024-01-02', JSON_OBJECT('price', 1.50, 'on', DATE '2024-01-02')), (2, '0', 0, 16777217, 9007199254740993, '2024-01-03', '7')
SELECT *, bits + 0, HEX(bits), y + 1, fl * 1, CONCAT(fl), JSON_TYPE(j->'$.price'), JSON_TYPE(j->'$.on'), j->'$.price' + 1 FROM kinds
SELECT id FROM kinds WHERE y = 24
SELECT id FROM kinds WHERE bits = b'101' AND bits & 0x04
SELECT id FROM kinds WHERE fl = 1.1
SELECT id FROM kinds WHERE big = '9007199254740992'
SELECT id FROM kinds WHERE big = '9007199254740993'
SELECT id FROM kinds WHERE big > -1 AND big < 18446744073709551616
SELECT id FROM kinds WHERE dt > '2024-01-02 00:00:01'
SELECT id FROM kinds WHERE dt < '2024-01-02 00:00:01'
SELECT id FROM kinds WHERE dt = 20240102 OR dt = '0000-00-00'
SELECT id FROM kinds WHERE dt = ''
SELECT id FROM kinds WHERE id = 1.5 OR id = '2x'
SELECT id FROM kinds WHERE CONCAT(ROUND(id / 3, 2)) = '0.33'
SELECT id FROM kinds WHERE CONCAT(STR_TO_DATE('2024-01-02', '%Y-%m-%d')) = '2024-01-02' AND LENGTH(NOW(3)) = 23
SELECT SUM(third), SUM(id / 3), AVG(id) * 3 FROM (SELECT id, id / 3 AS third FROM kinds LIMIT 5) x
CREATE TABLE samples (id INT PRIMARY KEY, g INT, c INT)
INSERT INTO samples VALUES (1, 1, 1), (2, 1, 0), (3, 1, 0), (4, 2, 1), (5, 2, 1), (6, 2, 0)
SELECT COUNT(*), SUM(mean) * 3 FROM (SELECT AVG(c) AS mean FROM samples GROUP BY g UNION SELECT 0.3333) x
SELECT mean * 3, maximum * 3 FROM (SELECT AVG(c) AS mean, MAX(c / 3) AS maximum FROM samples GROUP BY g) x
SELECT mean * 3, COUNT(*) FROM (SELECT AVG(c) OVER (PARTITION BY g) AS mean FROM samples) x GROUP BY mean
SELECT COUNT(*) FROM (SELECT AVG(c) AS mean FROM samples GROUP BY g) x JOIN (SELECT AVG(c) AS mean FROM samples GROUP BY g) y USING (mean)
SELECT COUNT(*) FROM (SELECT AVG(c) AS mean FROM samples GROUP BY g HAVING mean > 0.3333) x
SELECT JSON_ARRAYAGG(id), JSON_OBJECTAGG(id, dt) FROM kinds WHERE id = 1
UPDATE kinds SET j = JSON_OBJECT('flag', TRUE, 'count', 1) WHERE id = 2
SELECT j FROM kinds WHERE j->'$.flag' = TRUE
CREATE TABLE invalid (c VARCHAR(20000))
CREATE TABLE invalid (c CHAR(256))
CREATE TABLE invalid (c BIT(65))
CREATE TABLE invalid (c DATETIME(7))
CREATE TABLE invalid (c ENUM('a', 'A'))
CREATE TABLE invalid (c SET('a,b'))
SELECT STR_TO_DATE('2026 10 Friday', '%x %v %W'), STR_TO_DATE('2026 10 Friday', '%Y %v %W'), STR_TO_DATE('2026 10 Friday', '%X %v %W'), STR_TO_DATE('2026 10 Friday', '%X %U %W'), STR_TO_DATE('2026 10 Friday', '%Y %u %W')
SELECT LOCATE('ss', 'aßb'), INSTR('aæ', 'ae'), LOCATE('é', 'aÉb'), LOCATE('é', 'abe'), LOCATE('😀', 'a😁😀'), LOCATE('éé', 'a😀'), LOCATE('aß', 'xAss'), LOCATE('ß', 'as')
SELECT LOCATE('😀', 'a😁' COLLATE utf8mb4_general_ci), LOCATE('é', 'Éé' COLLATE utf8mb4_bin), LOCATE('é', CONVERT('aÉ' USING latin1)), LOCATE('日本', 'こんにちは日本')
