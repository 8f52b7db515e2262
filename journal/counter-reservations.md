# Reservations that no statement can take away

**Problem.** A sale of a hot counter in an open transaction was told "1 row", and could still lose its unit in five ways: to `FOR UPDATE` or an ordinary
write on another node, to an autocommit sale that was in transit, to anything while the guard was 100,000 sales away, and to a delta with a weaker guard or
none, since a delta checked only its own guard. `HotCounterTest` showed them. Sales that went on to read their counter deadlocked, and a waiting sale held up others.

**Chosen.**

- Every delta in a transaction takes the row's increment lock explicitly, in one request with its reservation. Row locks, ranges, table locks, `NOWAIT` and certification
  then see it without a rule of their own.
- A reservation contains its guards. The check is symmetric: each delta must apply after every subset of the others. Sums by column make it linear, and
  `ReservationIndex` counts equal reservations, so far from the guard its cost does not grow with the buyers.
- Certification rejects a delta without a reservation while the counter has one.
- A sale withdraws its reservation with the request that waits. It waits for the latest earlier reservation, because one that is about to be withdrawn is
  more likely late than early. After a wait it checks before it publishes again; otherwise n waiters would wake each other n^2 times.
- An upgrade passes the increment lock of a holder that waits. No cycle can then lead through such a lock. The order is serial: the passing transaction commits first.

The locks of a sale count as promised, like those of any `UPDATE`. At first they did not, and a routed session released them when its channel broke (`SaleMoveTest`).

**Rejected, by reasoning only.**

| Option | Why not |
|---|---|
| Row locks also search the reservations | It needs the same rule in ranges, `NOWAIT`, certification and deadlock detection. |
| An upgrade releases its increment lock before it waits | A third transaction ahead in the queue gets the row while the sale is uncommitted. |
| An upgrade passes every increment lock | Each running sale would lose its commit and be replayed. |
| Shapes that use their counter lock it at once | The first transactions of a shape still deadlock. `isObservedCounter` already does that after the first. |
| No reservation far from the guard | One large sale or `SET remaining = 0` covers any distance. |

**Tried and undone.** `ROLLBACK TO SAVEPOINT` released a reservation, so that no sale waits for units that nobody wants. The holder then got 1213 if they were gone at its commit:
168 of about 3,000 transactions in a test with two undone sales in three, against 5 of about 2,300 with the reservation kept. MySQL 8.4 keeps the row locked, and commits both.

**Inherent.** Two holders that each need the other's units deadlock: both have been answered, where InnoDB would have made the second wait at its first sale.

**Cost.** A log round for a delta far from its guard. As a transaction's first statement, that round replaces the read barrier. `bench hot-event` with
`GENERAL_ADMISSION`, three nodes and the clients on four shared cores: 1,677, 1,335, 1,409 and 1,787 sales/s, alternating with release 0.3.0 at 1,960, 2,159, 2,317 and 1,771.
The machine was overloaded, and other changes lay between the builds. A sale with its order sends two lock requests instead of one; none was aborted.
