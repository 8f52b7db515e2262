// Exercises mysql2 with its default options. Arguments: port, root password, database.
const assert = require('node:assert/strict');
const mysql = require('mysql2/promise');

async function main(port, password, database) {
  const login = { user: 'root', password, database };
  const connection = await mysql.createConnection({ host: '127.0.0.1', port, ...login });
  await connection.query(`CREATE TABLE sample (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20), content BLOB,
    price DECIMAL(6, 2), quantity INT, created DATETIME(3), document JSON)`);
  const expected = {
    name: "it's \\ 😀",
    content: Buffer.from([0, 255, 39]),
    price: '-1.50',
    quantity: 3,
    created: new Date('2024-02-29T01:02:03.004Z'),
    document: { a: ['é'] },
  };
  const values = Object.values({ ...expected, document: JSON.stringify(expected.document) });
  for (const method of ['query', 'execute']) {
    await connection.beginTransaction();
    const [{ insertId }] = await connection[method]('INSERT INTO sample VALUES (NULL, ?, ?, ?, ?, ?, ?)', values);
    await connection.commit();
    const [rows] = await connection[method]('SELECT * FROM sample WHERE id = ?', [insertId]);
    assert.deepEqual(rows, [{ id: insertId, ...expected }]);
    await assert.rejects(connection[method]('INSERT INTO sample (id) VALUES (?)', [insertId]), { code: 'ER_DUP_ENTRY' });
  }
  await connection.query(`CREATE PROCEDURE find_seat(seat INT) BEGIN
    IF seat < 0 THEN SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'no such seat'; END IF; SELECT seat; SELECT seat + 1 AS next; END`);
  for (const method of ['query', 'execute']) {
    const [results] = await connection[method]('CALL find_seat(?)', [3]);
    assert.deepEqual(results.slice(0, 2), [[{ seat: 3 }], [{ next: 4 }]]);
    await assert.rejects(connection[method]('CALL find_seat(?)', [-1]), { errno: 1644, sqlState: '45000', message: 'no such seat' });
  }
  await connection.beginTransaction();
  await connection.query('DELETE FROM sample');
  await connection.changeUser(login);
  await connection.ping();
  await connection.end();
}

main(...process.argv.slice(2));
