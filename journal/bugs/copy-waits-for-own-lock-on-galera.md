# A copy waits for its own read lock on Galera

**Found by** an independent test (`copy_waits_for_own_lock_on_galera`). With a global `wsrep_sync_wait` and writes on another node, `migrate copy` and `migrate verify` blocked the source's writers for 20 s, and failed with "Socket error".

**Cause.** The read lock pauses the node's appliers, and the sessions that then start their snapshots waited for those.

**Fix.** A migration's sessions set `wsrep_sync_wait = 0`. The snapshot still equals the position that the copy records.

**Test.** `GaleraMigrationTest.copySucceedsWhileAnotherGaleraNodeWrites` failed before.
