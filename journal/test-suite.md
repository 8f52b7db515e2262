# The duration of the test suite

## Problem

`scripts/test` took 34 minutes on 32 cores, and every merge waits for it. The modules form a chain, so Maven tested them one after another, most of them in one JVM. The lint ran before all of them.

## What was tried

Each row is one run on 32 cores that other builds and clusters shared, so the times are upper bounds.

| Change | Result |
|---|---|
| A Maven process for each module, the lint beside them, and 12 JVMs for `testkit` | A load average of 117. After 9 minutes, 90 of about 150 classes of `testkit` had ended. The run was stopped. |
| Test nodes without the optimizing compiler, measured alone on three classes and four cores | 190 CPU seconds instead of 315, and 79 s instead of 100. One start of a node takes 3.9 CPU seconds instead of 6.6. |
| That, 10 JVMs, and separate jobs for the load tests and the simulations | 17.5 minutes at a load average of 150, including 9 minutes of timeouts in failing tests. `BlipTest` failed from starvation. |
| The load tests at a higher priority than the rest | 13.5 minutes and 215 CPU minutes for 4,739 tests, all passing |

The wrong guess was that the system tests mostly wait. With twice the JVMs they were bound by CPU, and the largest named thread group was the JIT compiler of nodes that live for seconds.
`BlipTest` and the tests of the on-sale keep the launcher's options, so the optimized code is still tested under faults.

## Rejected

| Option | Why |
|---|---|
| `mvn -T` | It keeps the order of the chain. |
| The goal `surefire:test` with a list of classes for each module | It silently drops the second, routed execution of the `mysql` module. A profile skips the other modules' tests instead. |
| Cores of their own for the load tests | Priorities do the same on any number of cores, and leave none idle. |
| Ordering by Surefire's statistics | It rewrites that file in each run, and a fresh clone has none. |
