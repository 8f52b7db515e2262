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
  await connection.beginTransaction();
  await connection.query('DELETE FROM sample');
  await connection.changeUser(login);
  await connection.ping();
  await connection.end();
}

main(...process.argv.slice(2));
