# A restored cluster finished a later schema change

Found by an independent test of point-in-time recovery. A restore to a time while `ALTER TABLE ... MODIFY price INT, DROP note`
was running first served the old rows. Seconds later the new cluster had finished the change, and lost what the restore was meant
to save.

## Cause

A pending change is catalog data, and `SchemaChangeRecovery` took over any that made no progress.

## Fix

A change records the id of its cluster, which a restore or a forced recovery replaces. Another cluster cancels it instead of
continuing it. Collation migrations continue.

A change of an earlier release has no id, so a restore cannot be told from an upgrade. Below cluster version 4 it is left to the
older nodes, and from then on it is cancelled. Continuing it below version 4 was rejected, because a cluster that is restored from
an old backup stays there until all its members have started.

## Tests

`PendingChangeTest.changeFromTheBackupOfAnotherClusterIsCancelled`.

## Cost

One optional field in the catalog. A change must be run again if it was pending during `node recover`, or when the last node of an
earlier release stopped. In a restored cluster its constraints apply until it is cancelled, after 3 to 6 s.
