# A pipelined batch commits after its node's eviction

**Found by** an independent test (`delayed_batch_commits_after_eviction`). MariaDB Connector/J pipelined three inserts to a cut-off node, timed out and closed. After the eviction a read found nothing. When the node returned, the first insert got 1047 and the second committed.

**Cause.** [The guard](delayed-request-commits-after-eviction.md) took the response to the first request as proof that the next was current, unless that was already buffered. After a retransmission timeout TCP sends one segment first, so it was not.

**Fix.** The next input counts as current only if the client's TCP has acknowledged the whole response (`SIOCOUTQ`). The request of a client that waited carries that acknowledgement; a closed socket sends a reset instead.

**Rejected.** Closing every direct connection at its first write after an eviction. It needs no system call, but a pool's ping could no longer save a connection.

**Test.** `DelayedRequestTest.writeThatOvertakesTheAcknowledgementOfAResponseClosesTheConnection`.

**Cost.** One `ioctl` for each direct connection after an eviction. Without Netty's native transport only unwritten output is visible.
