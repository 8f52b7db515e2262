# `ALTER TABLE` under `SET NAMES latin1` or `binary` gives replicas other values

**Found by** an independent test, as a lead. `ADD c VARBINARY(9) DEFAULT (CONCAT('é'))` stored `C3A9` in the cluster and `E9` on the replica.

**Cause.** The cluster binds a table's expressions in `utf8mb4`, and reads the literals of a binary connection as text, but the event named the connection's character set.

**Fix.** The event names the collation with which the cluster has read the definition.

**Test.** The scenarios with a latin1 or binary client in `definition-corpus.txt` (`DefinitionTransferTest`).
