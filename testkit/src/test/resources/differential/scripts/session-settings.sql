# Session variables that change the results of functions.
CREATE TABLE t (id INT PRIMARY KEY, d DATE, KEY (d))
INSERT INTO t (id, d) VALUES (1, '2021-01-03'), (2, '2024-03-01'), (3, '2024-02-29'), (4, NULL)
SET lc_time_names = 'de_de', default_week_format = 3
SELECT @@lc_time_names, DATE_FORMAT(d, '%a %W %b %M'), DAYNAME(d), MONTHNAME(d), FROM_UNIXTIME(id, '%M') FROM t
SELECT WEEK(d), WEEK(d, NULL), YEARWEEK(d), EXTRACT(WEEK FROM d) FROM t
SET lc_time_names = 'ja_JP', default_week_format = DEFAULT
SELECT @@lc_time_names, DATE_FORMAT(d, '%a %W %b %M'), DAYNAME(d), MONTHNAME(d), FROM_UNIXTIME(id, '%M') FROM t
SELECT WEEK(d), WEEK(d, NULL), YEARWEEK(d), EXTRACT(WEEK FROM d) FROM t
SELECT FORMAT(-1234567.891, 2, 'fr_FR'), FORMAT(123456, 0, 'es_ES'), FORMAT(123456789.5, 3, 'en_IN'), FORMAT(1234.5, 1, 'de_CH'), FORMAT(1234, 1, NULL)

SET block_encryption_mode = 'AES-256-CBC', @iv = '1234567890123456789'
SELECT @@block_encryption_mode, AES_ENCRYPT(d, 'key', @iv), AES_DECRYPT(AES_ENCRYPT(d, 'key', @iv), 'key', @iv), AES_DECRYPT('x', 'key', @iv) FROM t
SELECT AES_ENCRYPT('a', 'key')
SELECT AES_ENCRYPT('a', 'key', 'short')
SELECT AES_ENCRYPT('a', 'key', NULL)
SET block_encryption_mode = 'aes-192-cfb8'
SELECT AES_ENCRYPT(REPEAT(d, 3), 'key', @iv), AES_DECRYPT('', 'key', @iv) FROM t
SET block_encryption_mode = 'aes-128-cfb128'
SELECT AES_ENCRYPT(REPEAT(d, 3), 'key', @iv) FROM t
SET block_encryption_mode = 'aes-128-ofb'
SELECT AES_ENCRYPT(REPEAT(d, 3), 'key', @iv) FROM t
SET block_encryption_mode = 'des'

SET collation_server = utf8mb3_unicode_ci
CREATE DATABASE server_collation
SELECT @@character_set_server, default_collation_name AS c FROM information_schema.schemata WHERE schema_name = 'server_collation'
DROP DATABASE server_collation

# Dates outside the calendar, which older applications use as limits.
SET sql_mode = 'TRADITIONAL,ALLOW_INVALID_DATES'
SELECT @@sql_mode, id, d <= '2024-02-31', d = '2024-02-30', d BETWEEN '2024-02-01' AND '2024-02-31' FROM t
SELECT id FROM t WHERE d > '2024-02-31'
SET sql_mode = ''
SELECT id FROM t WHERE d >= '2024-03-00'
SELECT id FROM t WHERE d BETWEEN '2024-00-00' AND '2024-03-00'
