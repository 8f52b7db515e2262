# A followed AUTO_INCREMENT column numbered rows differently

**Found by.** An independent test of the binary log, and a review of the libraries.

**How it showed.** After `ADD id INT AUTO_INCREMENT` the ids differed, and a later `DELETE` removed another row than on the source.

**Cause.** The event's increment was discarded, rows were numbered in the order of the hidden row id where InnoDB uses a `NOT NULL` unique key, and a row event found its row by the key alone.

**Fix.** `DefinitionCheck` allows the numbering only where the order is known: a primary key of an InnoDB table, or rows that one transaction inserted. Refusing every such statement was simpler, but stops the usual load of a staging table. Allowing every table without keys would be wrong, because the log has concurrent inserts in commit order.

`RowEventTarget` now compares the whole before-image. An exact comparison would break the migration, since a dump rounds a FLOAT to six digits and turns JSON decimals into doubles, so a value also matches what its dump loads as. Rows of a table with MariaDB's long unique key, which stopped a migration, are now applied.

**Tests.** `SourceDialectTest`: the cases under "Numbering of rows" and "Hidden columns", `rowThatDiffersFromTheBeforeImageIsNotDeleted`, and `rowsThatADumpHasRoundedMatchTheirBeforeImages`.

**Cost.** A cluster whose rows have drifted from its source now stops at the first change of such a row. Speed not measured.
