# Sales that go on to lock their hot counter deadlock

**Found by** an independent test of [reservations](hot-counter-promises-last-unit-twice.md). It also occurred without them.

**Symptom.** Transactions sell from a hot counter, and then mark it as sold out or read it. With 27 buyers, about 6% get 1213 for a lock cycle. In MySQL 8.4 the second sale waits for the first transaction.

**Cause.** Several sales hold the row's increment lock, implicitly if they share a node, and an exclusive lock waits for them all. A sale that awaits a reservation keeps that lock too.

**Open.** No fix was tried. One of about 5,000 routed sales under faults got 1213 for a lock cycle without any later statement; that was not traced.

**Test.** An expected failure in `HotCounterTest`.

**Closed** in 0.4.0. An upgrade [passes](../counter-reservations.md) the increment lock of a holder that waits. A twice restarted sale also took a shared lock before its increment lock, which
can explain the untraced cycle; it no longer does.
