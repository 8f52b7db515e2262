# A statement with thousands of common tables ended its node

**Found by** following an independent test's lead on huge statements (`many_common_tables_exhaust_heap`). `WITH` of 10,000 tables, a text of 250 KB, ended a node with a heap of 900 MiB. Under a time limit of 1 s, 20,000 took 4 s.

**Cause.** Each table kept its own copy of the map of all earlier ones.

**Fix.** The environment refers to the latest table, and that to its own environment. 5,000 tables took 0.1 s instead of 1.9 s, and 10,000 get error 1116 after 0.2 s.

**Test.** `StatementCostTest.manyCommonTablesNeedLittleMemory`.
