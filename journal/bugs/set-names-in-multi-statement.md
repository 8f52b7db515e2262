# `SET NAMES` was ignored within its request, and a move committed another value

**Found by** an independent test of the router, with a dump that a `latin1` connection sent as one request.

**Cause:** the whole request was decoded once, in the character set at its start. A replay decoded it in another one.

**Fix:** a request and its offsets are always those of the lossless UTF-8 decoding. Each statement is read in the client's character set when it is planned, so a replay reads it the same way.

**Test:** `ClientCharacterSetTest.characterSetAppliesToTheLaterStatementsOfItsRequest`; the script covers the move.

**Cost:** offsets differ from those of 0.2.0 if `latin1` bytes happen to be valid UTF-8. During an upgrade, a move between releases in the middle of such a request can continue at a wrong offset. That was not tested.
