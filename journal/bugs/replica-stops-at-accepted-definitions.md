# A MySQL replica stops at definitions that BlipDB accepts

**Found by** an independent test of the fixes for dumps, transactions and replicas. Still open.

**Symptom.** A MySQL replica stops at `ADD ... POINT NOT NULL` on a table with rows, `SET DEFAULT ('x')` for a `TEXT`, `COUNT (*)` in a view, an unknown `TABLESPACE`, and rows too wide for InnoDB, even with `ENGINE = MyISAM`.

**Cause.** BlipDB lacks these checks, and logs the statements.
Tables with another engine are affected since [every engine is logged as InnoDB](replica-stops-at-lock-or-algorithm.md).
That fix stays, because replicas stopped at ordinary writes to such tables without it.

**Test.** The cases of `replica_stops_at_accepted_definitions` in `ReplicationKnownIssuesTest`, which are expected to fail.
