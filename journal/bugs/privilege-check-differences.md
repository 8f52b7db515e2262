# Smaller access checks differed from MySQL

**Found by** an independent test of access control, which compared about 650 statements with MySQL 8.4. The last four rows were its leads.

| Symptom | Cause, and fix |
|---|---|
| `ADMIN OPTION` sufficed to change the roles of a `SUPER` account | Granting and revoking roles omitted `checkManageable` |
| `ADMIN OPTION` through a role did not count | Only direct grants were searched; now also those of active roles |
| `SET DEFAULT ROLE` changed open sessions | A session followed the stored defaults. It now takes them at its login, again when an unconfirmed login is confirmed, and at `SET ROLE DEFAULT`. |
| A column grant could not be passed on | `SELECT` was required on the table, not on the columns |
| A column grant `WITH GRANT OPTION` showed the definition | `GRANT OPTION` counted as a privilege on the table |
| `DEFAULT()` showed an ungranted column's default | It did not count as a read of the column |
| `ALTER VIEW` took over another definer's view | It reset omitted clauses. It now keeps definer, security and algorithm, and keeping another definer needs `SUPER`. |
| A definer view of `mysql.user` was refused | The rows checked the invoker. The planner now requires the privilege, as for a base table. |
| A write to a filtered view needed `SELECT` on it | The view's own condition counted as the statement's read. It now needs only the definer's `SELECT`. |
| `information_schema.views` showed the text without `SELECT` | It now needs `SHOW VIEW` and `SELECT`, or being the definer |
| Errors revealed tables, columns and indexes (three checks) | Names were resolved before the privilege was recorded. A statement that cannot be planned now gets 1142 if the account has no privilege on an object that it names. |
| `LOCK TABLES ... WRITE` and `FOR UPDATE` worked under `read_only` (two checks) | Only changes of data were refused. They now also get 1792 in a read-only transaction. |
| A dropped account's session saw and killed those of a new account with its name | Both compared only user names. Such a session now sees and kills only itself. |
| `CREATE USER` could adopt the views of a dropped definer | Without `SUPER`, creating, dropping or renaming a definer is now 4006 |
| `information_schema.column_privileges` was empty | It had no producer |
| A node started with a readable `encryption.key` | The file was checked only when it was used |

**Elsewhere.** About 150 further statements were compared with MySQL 8.4. They found the same disclosure in `CREATE VIEW` and in joins of `UPDATE`, which the general rule covers. These differences remain,
and none reaches a row: 1142 or 1054 where MySQL has 1143; `EXPLAIN UPDATE` works under `read_only`.

**Test.** `AccessCheckTest`. The check of `encryption.key` was verified on a real node.

**Cost.** Statements that MySQL refuses now fail. Speed was not measured.
