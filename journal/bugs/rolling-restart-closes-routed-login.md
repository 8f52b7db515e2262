# The router closed logins after a rolling restart

**Found by** an independent test of the operator's tools.

**Symptom.** After a node's restart, some new routed connections got 2013 during the login.

**Cause.** The router moves a login by sending the client's input to another node, and closes it if that node's output differs from what the client has received. A node that has not
cached the password sends a key request, and one that has sends OK. A restarted node is both uncached and slow, so its logins were the likeliest to move.

**Fix.** The signed ticket now lists the challenges after the greeting, and a node sends a new ticket before each. The next node repeats them whether or not it needs them, and then verifies the login itself.
Sending the key request in every routed login would also work, but costs a round trip and puts the key response on the network each time.

**Test.** `RouterFailoverTest.firstLoginContinuesOnANodeThatHasCachedThePassword`.

**Cost.** The ticket has one more field, which release 0.2.0 ignores; its routers already accept a later ticket. A login that moves to or from a node of that release can still be closed.
