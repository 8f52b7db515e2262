# Uninterruptible statements stalled a node

**Found by** an independent test, `uninterruptible_statements_stall_node`.

**Symptom.** `JSON_OVERLAPS`, `FIND_IN_SET`, `REPLACE` and the planning of 61 tables ignored `KILL` and `MAX_STATEMENT_TIME`, until no thread was left. So did huge `CHECK`, `ORDER BY` and `ROLLUP` lists.

**Cause.** The quadratic loops reported no work. A timeout started only after planning, which had no check, ran in a pool of fixed size, and was awaited on a monitor.

**Fix.** The loops report their steps. Planning and the edit of a definition run under a `StepCounter`, whose check throws the interruption and takes turns at the slots. The pool has no fixed size, and the wait for another planning is interruptible. The timeout of an account starts before planning. `PREPARE` has the same limits.

**Test.** `StatementCostTest` and `ExpressionCostTest`.

**Cost.** Planning of more than 16,384 steps starts again on a worker. Not measured.
