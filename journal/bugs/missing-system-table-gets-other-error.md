# A missing table of information_schema or sys gets another error than in MySQL

**Found by** an independent test of `LOCK TABLES`.

**Symptom.** A missing table of `information_schema` was error 1146, not 1109. Under `LOCK TABLES`, a table of a missing database, such as `sys`, was error 1049, not 1100.

**Cause.** The catalog had one error for the tables of all databases, and that of a missing database did not carry the table's name to the check of the locks.

**Fix.** `MissingTableException` chooses the code, and always has the name.

**Test.** `DefinitionLockComparisonTest.lockTablesRefusesWhatMySqlRefuses`.

**Cost.** None is known. BlipDB has no database `sys`, so without locks its tables remain error 1049.
