# Five privilege checks differ from MySQL

**Found by** an independent test (`privilege_checks_differ_from_mysql`). None showed rows without a grant.

| Case | Cause | Fix |
|---|---|---|
| `SET ROLE` in a definer's procedure changed the caller's roles, and not the definer's | Roles belonged to the session alone. | A program's scope has its own, which procedures with invoker security inherit. |
| `EXPLAIN` of a write needed no privilege to write | Only its query was planned. | The write is planned too, for its privileges. |
| A missing definer of a view gave 1356 | | 1449, or 1045 without `SUPER` |
| A multi-table `DELETE`, and `VALUES(column)` or a row alias, needed no `SELECT` | They read no stored value. | They require it, as in MySQL. |

**Tests.** `AccessComparisonTest.statementNeedsTheSamePrivileges`, `accountStatementHasTheSameEffect` and `roleOfADefinerLastsUntilItsProcedureEnds`. `SnapshotPrivilegeTest` now expects 1045 for a dropped definer.
