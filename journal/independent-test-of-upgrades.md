# Independent test of upgrades and the table migration

The real releases 0.1.0, 0.2.0 and 0.3.0 were upgraded as the manual says, on three shared cores.

## What was tried

| Test | Result |
|---|---|
| Six rolling upgrades of 3 or 5 nodes under 25 routed clients, with routers of both releases. Generated columns, a unique `LOWER(email)`, checks, foreign keys, a view, a sequence, both password plugins, the binary log and an archive; row locks, 12 s transactions, `SKIP LOCKED`, hot counters and named locks. One was plain, two had kills, a pause and cuts, one had two full copies, and in two the last old member crashed. | No lost or doubled commit. Replicas and binary logs were equal, and the backup of 0.3.0 with the archive of both releases restored every commit. Two runs closed sessions; see below. |
| Each release wrote about 140 tables: 84 generated expressions, and 48 key types and collations. They were opened after `kill -9`, from a backup, and (0.2.0, 0.3.0) from an archive. | All 413 to 421 results were equal each time. Only the orphan that `foreign_key_checks = 0` had admitted to 0.1.0 failed its migration, and the documented repair worked. |
| Tables of 0.1.0 whose keys now have duplicates: 148 queries compared with a copy without keys, `mysqldump`, and 28 `ALTER TABLE` | No difference and no lost row |
| 30 kinds of DDL and table locks during a verification, compared with a current table | Table locks waited |
| A follower of MySQL 8.4, killed during a followed `ALTER TABLE`, and then upgraded or recovered | The recovery skipped the statement |
| 12 tables of 0.3.0 with `json_valid` checks on text and unique JSON extractions | All migrated and writable |

## Fixed

- **A follower skipped a cancelled `ALTER TABLE`** if 0.3.0 had once copied the table. Its fingerprint hashes the index records, which had lost a field. The field is kept again.
- **Routed holders of named locks were disconnected** if the last old member crashed and returned before its eviction. A restarted node now leaves such rows for 10 s.
- **A waiting write could block the migration that it waited for.** Each step replayed its transaction, and the second replay locks rows. It now sleeps through the steps of 0.1.0.
- **`LOCK TABLES` and `FLUSH TABLES WITH READ LOCK` waited for a whole scan.**
- **A unique key on 40 of the 84 expressions stopped the writes of a table of 0.3.0** for a whole scan, among them `UUID_TO_BIN` and `IFNULL(deleted_at, '9999-12-31')`. Two remain: `JSON_VALUE ... RETURNING DATE`, whose result has changed, and a date read as a number.

## Not fixed

- A session that waits in `GET_LOCK` on a stopping member of 0.3.0 is closed in the last step. That release cannot move it, and the holder has moved to a node that does not serve yet. The manual now says so.
  It also uses up `drain_timeout`: with five nodes on three overloaded cores, that run paused for 13 s of the routers' 15.
- A fingerprint of 0.2.0 was not tried. The manual now says to let a follower's schema change finish.

## Changed tests

The new assertions of `ReleasedDataTest`, `MembershipPlannerTest` and `UpgradeLoad` follow the new contract, and the last is stricter. Of the deleted `CollationMigrationTest`, two cases that still apply had no successor:
the widened column of an unmigrated table, and writes between the batches of a copy. Both are restored, and pass. The other deletions were judged by their stated reasons only.

## Repeated before the release

Five nodes of each earlier release were upgraded by the manual's steps under 30 clients whose requests and responses were recorded and checked: 0.3.0 member by member, with one kill and one step back, and the others by a full stop in which two nodes were killed.
Each cluster then had a pause, a kill and a kill of all. The old backup, that backup with the archive of both releases (not for 0.1.0), and a new backup were restored into three nodes. No commit was lost, and no answer was wrong.

The first runs failed the check that a majority keeps committing, both by a fault of the script. It expected direct commits on upgraded members before version 5, and commits through a router that it had stopped.
