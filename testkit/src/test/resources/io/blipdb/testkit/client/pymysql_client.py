"""Exercises PyMySQL with its default options. Arguments: port, root password, database."""

import datetime
import decimal
import sys
import unittest

import pymysql

port, password, database = sys.argv[1:]
checks = unittest.TestCase()
connection = pymysql.connect(host="127.0.0.1", port=int(port), user="root", password=password)
connection.select_db(database)
connection.ping(reconnect=False)
checks.assertFalse(connection.get_autocommit())

cursor = connection.cursor()
cursor.execute(
    "CREATE TABLE sample (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) UNIQUE, content BLOB,"
    " price DECIMAL(6, 2), ratio DOUBLE, created DATETIME(6), duration TIME, document JSON)"
)
expected = (
    "it's \\ 😀",
    bytes(range(256)),
    decimal.Decimal("-1.50"),
    0.1,
    datetime.datetime(2024, 2, 29, 1, 2, 3, 4),
    datetime.timedelta(hours=30),
    '{"a": "é"}',
)
cursor.execute("INSERT INTO sample VALUES (NULL, %s, %s, %s, %s, %s, %s, %s)", expected)
cursor.execute("SELECT * FROM sample WHERE id = %s AND content = %s", (cursor.lastrowid, expected[1]))
checks.assertEqual(cursor.fetchone()[1:], expected)
checks.assertEqual(cursor.executemany("INSERT INTO sample (name) VALUES (%s)", [(i,) for i in range(5000)]), 5000)
with checks.assertRaises(pymysql.IntegrityError):
    cursor.execute("INSERT INTO sample (name) VALUES ('1')")
with connection.cursor(pymysql.cursors.SSDictCursor) as streaming_cursor:
    streaming_cursor.execute("SELECT id, REPEAT('x', 100) FROM sample")
    checks.assertEqual(len({row["id"] for row in streaming_cursor}), 5001)
connection.rollback()

cursor.execute(
    "CREATE PROCEDURE sell(seat INT, OUT price DECIMAL(6, 2)) BEGIN START TRANSACTION; INSERT INTO sample (name) VALUES (seat);"
    " SELECT seat; SELECT 'done'; SET price = seat * 1.5; ROLLBACK; END"
)
cursor.callproc("sell", (3, None))
checks.assertEqual(cursor.fetchall(), ((3,),))
checks.assertTrue(cursor.nextset())
checks.assertEqual(cursor.fetchall(), (("done",),))
cursor.execute("SELECT @_sell_1")
checks.assertEqual(cursor.fetchone(), (decimal.Decimal("4.50"),))

cursor.execute("INSERT INTO sample (name) VALUES ('committed')")
connection.commit()
connection.close()
