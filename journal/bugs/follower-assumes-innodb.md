# The follower took a table of an unknown engine for InnoDB

**Found by** the search for more cases of [the foreign keys that differed](follower-foreign-keys-differ.md).

**Symptom.** The source added a cascading foreign key to a MyISAM table that came from a dump or from `default_storage_engine`. MyISAM ignores the key, so a
`DELETE` of the parent removed live children only here.

**Cause.** The follower knew only the engines that followed statements named.

**Fix.** Each row of such a table comes from a dump or from the log, and both tell the engine.

- A table's definition keeps whether it named another engine (`DeclaredStorage`). Older releases ignore the field.
- The log ends the rows of an engine without transactions with `COMMIT` instead of an XID. `SourceTables` records such a table, and stops before the rows if it
  has a foreign key. MariaDB 10.11 also omits the XID of an InnoDB transaction that has read an Aria table, so its GTID flag `FL_TRANSACTIONAL` overrides that.

**Rejected.** Asking the source gives today's engine and not that of the event, and needs privileges beyond `REPLICATION SLAVE`.

**Tests.** `SourceDialectTest`: the cases on another default engine and on Aria, and `foreignKeyOfADumpedMyIsamTableStopsReplication`.

**Cost.** MariaDB logs `CREATE TABLE ... SELECT` from an Aria table into InnoDB like one into MyISAM, so a later foreign key of that table stops replication
needlessly. A dump that an earlier release has loaded has left no engine in the catalog. Speed was not measured.
