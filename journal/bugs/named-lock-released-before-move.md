# A blip closed a named-lock holder whose response was late

**Found by** an independent test of session moves.

**Symptom.** The response to `WITH CONSISTENT SNAPSHOT` or `COM_RESET_CONNECTION` was delayed. The router moved the session, which was closed for having lost its named lock.

**Cause.** The first node released the locks because its last response had declared the session immovable, but the router never received that response. A reset released them without a pin.

**Fix.** A stream keeps the locks for a takeover if the session was movable before its last response, until the next request proves that response received. That covers every request that makes a session immovable, such as long data
or a large record. `COM_RESET_CONNECTION` and `COM_CHANGE_USER` first pin a session that holds named locks.

**Test.** `SessionMoveFaultTest.namedLockSurvivesALateResponseAfterWhichItsHolderCannotMove` and `resetOfANamedLockHolderSurvivesALateResponse`.

**Cost.** A holder's reset takes a round trip to the router, and is closed if its node crashes meanwhile. If the router is gone, such a session's locks can remain for the 10 s of a takeover.
