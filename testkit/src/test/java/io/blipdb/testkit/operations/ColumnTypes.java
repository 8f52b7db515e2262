package io.blipdb.testkit.operations;

/** The extreme values of every column type, in the tables {@code typed} and {@code keyless} of the database shop. */
final class ColumnTypes {
    static final String SCRIPT = """
                SET sql_mode = '', time_zone = '+05:30';
                USE shop;
                CREATE TABLE typed (
                  id INT PRIMARY KEY, i1 TINYINT, u1 TINYINT UNSIGNED, i2 SMALLINT, u2 SMALLINT UNSIGNED, i3 MEDIUMINT,
                  u3 MEDIUMINT UNSIGNED, i4 INT, u4 INT UNSIGNED, i8 BIGINT, u8 BIGINT UNSIGNED, d0 DECIMAL(10),
                  d30 DECIMAL(65,30), f4 FLOAT, f8 DOUBLE, b1 BIT(1), b10 BIT(10), b64 BIT(64), y YEAR, d DATE, t0 TIME,
                  t1 TIME(1), t4 TIME(4), t6 TIME(6), dt0 DATETIME, dt6 DATETIME(6), ts TIMESTAMP(3) NULL, c CHAR(3),
                  wide CHAR(255), v VARCHAR(10) CHARSET latin1, v3 VARCHAR(300) CHARSET utf8mb3, bin BINARY(4),
                  vb VARBINARY(300), tt TINYTEXT, tx TEXT, mb MEDIUMBLOB, lt LONGTEXT, e ENUM('a','é'), s SET('x','y','z'),
                  j JSON, dflt INT NOT NULL DEFAULT 7, stored_sum INT AS (dflt + id) STORED,
                  virtual_sum INT AS (dflt - id) VIRTUAL, KEY (virtual_sum), KEY (v));
                INSERT INTO typed (id) VALUES (1), (5), (6);
                INSERT INTO typed VALUES
                  (2, -128, 255, -32768, 65535, -8388608, 16777215, -2147483648, 4294967295, -9223372036854775808,
                   18446744073709551615, -9999999999, -12345678901234567890123456789012345.000000000000000000000000000001,
                   -1.5, -1.7976931348623157e308, 1, 513, 0xFFFFFFFFFFFFFFFE, 2155, '1000-01-01', '-838:59:59',
                   '-00:00:00.1', '-01:02:03.0004', '-12:34:56.000001', '9999-12-31 23:59:59', '1500-03-01 01:02:03.000004',
                   '2038-01-19 03:14:07.999', 'é😀', REPEAT('😀', 255), 'ÿ€', REPEAT('ж', 300), 0x0100, 0x00FF00, 'ü',
                   'a''b ', REPEAT(0x80, 70000), REPEAT('x', 17000000), 'é', 'x,z',
                   '{"a": [1, -70000, 2.5, null, true, "é"], "bb": {"c": 18446744073709551615}}', 1, DEFAULT, DEFAULT),
                  (3, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, '0000-00-00', '00:00:00', '838:59:59',
                   '00:00:00.9999', '23:59:59.999999', '0000-00-00', '0000-00-00', '0000-00-00', '', '', '', '', '', '', '',
                   '', '', '', 'invalid', '', '[]', 0, DEFAULT, DEFAULT);
                UPDATE typed SET id = 4, dflt = 9, v = 'moved' WHERE id = 5;
                DELETE FROM typed WHERE id = 6;
                CREATE TABLE keyless AS SELECT id, i1, u8, d30, f4, b10, y, d, t1, dt6, ts, c, bin, e, s, j FROM typed;
                INSERT INTO keyless SELECT * FROM keyless;
                UPDATE keyless SET id = id + 10 ORDER BY id LIMIT 5;
                CREATE INDEX by_text ON keyless (c(1), y);
                DELETE FROM keyless ORDER BY id LIMIT 2""";

    /** Its result has the same text on MySQL, MariaDB and BlipDB. */
    static final String QUERY = """
                SELECT id, i1, u1, i2, u2, i3, u3, i4, u4, i8, u8, d0, d30, f4, f8, b1 + 0, b10 + 0, HEX(b64), y + 0,
                  CONCAT_WS('|', d, t0, t1, t4, t6, dt0, dt6), UNIX_TIMESTAMP(ts), c, wide, HEX(v), v3, HEX(bin), HEX(vb), tt, tx,
                  MD5(mb), MD5(lt), e, s, CONCAT(j), dflt, stored_sum, virtual_sum FROM shop.typed ORDER BY id""";

    private ColumnTypes() {}
}
