# The follower recomputed stored generated values

**Found by.** An independent test of the binary log.

**How it showed.** `DATE(timestamp) STORED`, written at +09:00, was a day earlier than on the source. A stored `1 / 0` stopped replication.

**Cause.** `RowEventTarget` completed each row as a client's write does, in UTC and in strict mode.

**Fix.** Stored values come from the image, or stay if a minimal image omits them. Virtual ones are computed without strict mode. A cascade had the same mistake, for every client.

**Tests.** `SourceDialectTest`: the cases on stored columns and on minimal images.

**Cost.** None.
