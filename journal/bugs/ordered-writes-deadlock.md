# Transactions with one lock order deadlocked

**Found by** an independent check of client histories.

**Symptom.** Two workers updated an account and then locked a seat. The one that had charged its order under `FOR UPDATE` got 1213 at its commit.

**Cause.** Its update of the account locked only on its node. Its replay requested that lock while it held the seat, which reversed the order.

**Fix, test and cost.** The update now [locks on all nodes](later-writes-do-not-exclude.md) before it is answered. The writes that remain local there can still cause this.
