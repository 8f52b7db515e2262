# Starved nodes revoked each other's chains

Found by sampling `ChainedCallTest.callsOfAStarvedNodeShareALockRequest` with random seeds: 7 of 660 runs took 11 to 17 lock requests, with a limit of 10.

## Cause

A waiter's node revokes the locks of a node that is silent or lags for 150 ms. If all nodes get a processor every 60 ms, that is less than three steps, and an ordinary heartbeat needs as many.
The check for a pause of the waiter's own node did not apply, since it still heard a majority. A revoked chain fails its writesets and those of the chains that have started early on them, and the repeated calls need new requests.

## Fix

`RevocationFilter` proposes a revocation once the failure has lasted for ten ticks of the waiter's node, those of the 150 ms included. In 250 runs the most was then 9, and the traces of the longest runs had no failed writeset.

**Tests.** `RevocationFilterTest`, and that test.

**Cost.** None for a node that has ten of its 15 ticks in 150 ms. A slower one revokes the locks of a failed node after ten ticks.
