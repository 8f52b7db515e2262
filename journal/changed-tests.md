# Tests that changed between 0.2.0 and 0.3.0

An independent review read every change to a test, checker, workload or fault injector of 56a8900f. Those that are not listed only add cases or assertions,
or follow a changed signature.

## Weaker

| Test | Change | Why it stays |
|---|---|---|
| `RandomSimulationTest` | Seeds 1362 and 1604 of 2,000 may fail. | They run as expected failures of [`absent_new_member_blocks_reboot`](bugs/absent-new-member-blocks-reboot.md), with their message. New faults also give every seed another schedule. Since restored: [limited growth](limited-growth.md) ended the wait, and no seed is exempt. |
| `BrokenVariantTest`, acknowledging before fsync | Any of 20 seeds may show `QuorumDurability`, not the first that fails. | The first now shows `DurablePromises`, which that defect breaks too. The other variants had been relaxed without need, and are strict again. This one is unchanged in 0.4.0. |
| `SimulatedDiskLossTest`, another cluster's directory | The directory has no commit hint or no unapplied entries. | With both, the node applies that cluster's commits to that cluster's store, and `OneOrder` compares them with the wrong cluster. The assertions are the same. Since undone: the directory keeps both, and its deliveries are checked against its own cluster. |
| `DiskFailureTest`, full volume | The volume is filled in two steps. | A write could [stop the node](bugs/ballast-test-races-with-log.md) before it freed its ballast, as the manual allows. The assertions are the same. Since reverted: the node now repeats that write. |
| `ClientMemoryTest`, closed session | Its memory may return within a minute, not at once. | A background transaction deletes its named locks. The amount is still exact. Unchanged in 0.4.0. |

## Replaced, because the behavior had to change

| Test | Before | Now | Reason |
|---|---|---|---|
| `SimulatedRecoveryTest`, `ScenarioRunner`, `FailureBudget`, `QuorumTest` | Four of five resume after reboots. | Five do, and four must wait. `DiskFaults` rolls back a minority instead of one. | [Two restored disks](bugs/two-restored-disks-lose-commit.md) lost a commit. |
| `RowLockTest`, `RouterFailoverTest` | A lock is revoked after 150 to 300 ms. | It outlasts a blip, and ends at the eviction. | [A blip takes no lock](bugs/row-lock-lost-in-short-blip.md). |
| `ConcurrentWriteTest`, `RolledBackDeltaTest`, `PendingChangeTest`, `TransactionReplayTest` | A transaction's later write raced with another. | Autocommit statements, hot counters or plain reads race, with the same expected conflicts. Writes make more lock requests. | [Later writes lock](bugs/later-writes-do-not-exclude.md) on all nodes. |
| `LongStatementTest`, failed copy | Another session writes to the empty table. | `UpgradeGuardTest` runs that case before cluster version 4. | The statement [is atomic](bugs/create-table-select-is-not-atomic.md). |
| `MariaDbFollowerTest`, `ReplicationKnownIssuesTest`, hash keys | Five tables with a short hash key are followed. | One is an expected failure, and the other four are removed. A missing column must stop the follower. | That fix [hid a real column](bugs/hash-key-hides-missing-column.md), and was undone. `follower_stops_at_hash_key` is still open. |
| `ConversionComparisonTest`, `ADDTIME` of a parameter | Two tests pass. | One of them, and one case of the other, are expected failures with the same assertions. | That fix [broke comparisons](bugs/addtime-parameter-compares-with-today.md), and was undone. Not restored: that form is now [refused with 1235](refused-operands.md), which `OperandComparisonTest` requires. Its comparisons with MySQL were removed, including the three of `sumOfAParameterIsComparedWithItsDate`, which had passed. |

## As strict or stricter

| Test | Change |
|---|---|
| `ExternalEffectWorkload` | A slow user of the row no longer excuses a second charge. |
| `OnSale` | It verifies one snapshot of each node. |
| `RollingUpgradeTest` | It also starts from 0.2.0, with the same expectations for 0.1.0. |
| `ReleaseArchiveTest` | It also checks the paths of native libraries, and an earlier installation. |
| `FullVolumeTest` (new) | Its volume has ext4's default number of inodes; `ExhaustedVolumeTest` exhausts them. One expected failure refills the volume first, which makes its fault harder. |
| `DroppedTableSpaceTest` (new) | One case was relaxed and restored. It allows no 1114, and is an expected failure of `dropped_table_under_snapshot_stops_updates`. |
| `ParentLockTest` (new) | One test caches its plans first, with the same delays and assertions. An expected failure requires error 1205, not just a statement that is unfinished after 100 ms. It has since been fixed. |
| `DefinitionKnownIssuesTest` (new), timeout of DDL | It still requires 1205, within the class's timeout of 600 s instead of 10 s. The review raised `innodb_lock_wait_timeout` above that, so that only `lock_wait_timeout` can end the wait. |
| `SqlKnownIssuesTest`, zero to an ENUM | The case moved to its own expected failure, with an exact message and a second type. |
| `EvictedSessionKillTest` (new) | `KILL` follows the eviction, which is the case of its bug. The assertion is the same. |
| `NamedLockTakeoverTest` (new) | It is no longer an expected failure. |
| `HotCounterTest` (new) | Two expected failures continue once the lock table lists the waiting sale, not after 100 ms of virtual time. The assertions are the same. This change came from the review itself. Both have since been fixed. |

## Since 4b8e526b, for 0.4.0

An independent review read the changes to existing tests, checkers and workloads up to "Match MySQL's FOUND_ROWS() and start no transaction when denied".
It left out the benchmarks among the tests, and read only the assertions of `BalancingTest`, `PreviousValuesTest` and `ExecutionControlTest`.

| Test | Verdict | Change |
|---|---|---|
| `HotRowTest`, rounds of a sale | Weaker | `REPEATABLE READ` may take one more round. Tentative locks were removed, so the former limit cannot return. |
| `SlowHostTest`, every host slow (new) | Other fault | Fixed pauses of 12 ms replace random ones, and all hosts pause together. The independent stalls have since returned as a further test. |
| `ProgramComparisonTest`, seed 222 | Replaced | The expected failure became written cases, of which one expects error 1235 instead of MySQL's result. The generated writes (new) accepted any number of refusals; each default seed now has its exact number, 29 in all. |
| `HotRowTest`, tentative locks | Replaced, as strict | Exclusion and final counts are still asserted, now in both orders and on all nodes. The `KILL QUERY` case awaits one more log entry before its `NOWAIT`. |
| `DefinitionLockTest`, reset of `AUTO_INCREMENT` | Replaced, as strict | The eviction timeout is 10 s instead of 0.6 s, which had made its cut of 5 s an eviction. It has two more assertions. |
| `ReadBarrierTest` | Replaced, as strict | A round still answers no read that arrives after its start. |
| `StoredProgramTest`, function that writes | Corrected | It expects MySQL's rows. |
| `ConsistentSnapshots` | As strict | Only the new chained statements that write are exempt. |
| `ArchitectureTest` | As strict | The exempt `RotatingFiles` was outside the rule before, and syncs its files and directory. |
| `AlertsAndDashboardTest`, `StatementRoundsTest`, `CompactionExhaustionTest`, `SpillFileTest`, `LockModelTest` | As strict | No expectation changed. |
| `LockTableTest`, `BufferedStoreTest`, `DiskSpaceTest`, `ProgramConcurrencyTest`, `StatementBatchTest`, `MariaDbFollowerTest`, `SimulatedGrowthRollbackTest`, `RollingUpgradeTest` | Stricter | They add checks, or have lost a retry, a fixed wait or an expected failure. |

`docs/guarantees.md` only gained a workload. Three changes of behavior were compared with the promises of 0.3.0. The first two have [since been restored](promises-against-the-manual.md).

- **Lowering `AUTO_INCREMENT` weakened** "only those wait who need a row that its transactions have locked". It waited for a silent node that held no lock. It now keeps the counter after 1 s.
- **Error 1026 weakened** "`DROP` works on a full disk" for indexes, views, programs and accounts. It now refuses only audited users. A stalled audit disk still delays that node's DDL.
- **Error 1235 for a write that its programs can observe** weakens nothing. It needs a stored function or trigger, which 0.3.0 did not have.

## Since 55764b2b, for 0.4.0

Another independent review read every change to an existing test, model, workload or fault injector, also to those that were new in this range. One limit in the repository became looser, for a single seed.

| Test | Verdict | Change |
|---|---|---|
| `SimulatedFlowControlTest`, large transaction | Replaced; looser for one seed | The limit of 100 ms held for seed 1 by chance: unchanged code exceeded it for 11 of 40 seeds. It now applies to the mean of 16 seeds, and each seed has the other assertions. The review lowered the limit for each seed from 200 to 150 ms; a throttled transaction takes 400 ms. |
| `Interleaving`, of `IsolationAnomalyTest` and `SerialReplayTest` | As strict | It continues once a statement is answered or waits for a lock, not after 30 ms. Scripts, seeds and assertions are the same. |
| `HotRowTest`, opening | Stricter | At most 2 commits under the row lock instead of twice the members. They now follow each other after two ticks, 14 to 28 ms, instead of 20 ms. The extra round of `REPEATABLE READ`, above, remains. |
| `DefinitionLockTest`, reset of `AUTO_INCREMENT` | Stricter | The reset must end during the cut, with a warning. The insert that was optional always runs, hence a fourth id. |
| `SlowHostTest`, `ProgramComparisonTest`, `S3BackupTest`, `CallLockOrderTest` | Stricter | They add a fault, the number of refusals, the upload's priority, and a limit of deadlocks. |
| `ProgramConcurrencyTest`, `SessionStatusComparisonTest` | Stricter | An expected failure became an ordinary case, with the same statements and assertion. |
| `SessionAuditTest`, unwritable log | Replaced, as strict | Error 1026 is required for an audited user instead of an unaudited one, whose changes must now succeed and be recorded later. |
| `BackgroundBudgetTest` | As strict | The flushed bytes are halved, because the CPU budget for a byte doubled. The budget stays at 0.5 cores, and both limits must still be reached. No test pins that ratio, before or after. |
| `SequenceLoadTest` | As strict | The simulated counter reads a request at its grant, as `StoredCounter` does. Commit times, seed and limits are the same. |
| `LockModelTest` | As strict | The former seed and commands remain, as one of two cases. |
| The router's model | As strict | Its former scenarios have the same nodes, zones, connections and rates. Its nodes now also send their directory, and it moved to `testkit`. |
| `ColdStartTest` (new) | Removed with its design | It allowed a new cluster 500 ms for a handover. `SimulatedBlipTest` kept its limit, and the product was changed back. |
| `RotatingFilesTest`, `BackupStorageTest`, `ChannelHealthTest`, `SequencerMonitorTest`, `PeerSessionsTest`, `LogFeedTest`, `FaultRun` | As strict | They follow a name or signature. |
| The load generator | As strict | It opens all requested connections, 64 at a time. No check changed. |
| `blipdb demo` | Lighter load | It lowers its rate to what the machine sustains, and no longer prints the commit gap. It still fails on any error or violation, and is no fault test. |

It also read these earlier changes, which the review above had not reached.

| Test | Verdict | Change |
|---|---|---|
| `SequenceLoadTest`, "Keep AUTO_INCREMENT values ready with many nodes" and its lint fix | Stricter | The former cases keep their parameters and three assertions. Five cases are new. |
| `DelegatedBarrierTest` | New | It changes no test. It requires that a reply answers no request that arrived after its round started. |
| `bench hot-event`, "Add the patterns of a flash sale" | Stricter | Both former checks of each node remain. It adds unique units, each seat's buyer, and early answers of "sold out". |
| `bench --procedures` | As strict | The procedures check the seats and the booking's version as the statements do, and report the same findings. |

The scripts of the [history check](independent-test-of-histories.md) and of the [upgrades](independent-test-of-upgrades.md) are not in the repository.

| Check | Verdict | Change |
|---|---|---|
| A routed session stays open | Weaker, within the promise | It may also close in `RELEASE_LOCK`, which the manual lists as irreversible. |
| No needless full copy | **Weaker** | It is required only after blips, not after kills, because the log was cut to provoke copies. Those runs do not show that a restart avoids a copy. |
| A majority commits during an upgrade | As strict as the promise | Upgraded members, which refuse clients until the new version starts, and routers that the script has not started yet count as part of the fault. |
