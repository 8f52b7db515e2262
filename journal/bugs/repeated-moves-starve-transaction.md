# Repeated short pauses kept a routed request from being answered

**Found by** an independent test of session moves.

**Symptom.** While the nodes paused in turn for 150 ms, the `COMMIT` of a transaction whose statements had taken 3 s was not answered. A direct one took 0.1 s.

**Cause.** The router left a lagging node after about 60 ms, whatever work that had done, and each move started the replay and the request again.

**Fix.** A request that has moved tolerates a lag of 50 ms more, doubled with each further move up to 2 s. A response resets that. A closed channel or a node without a quorum is still left at once.

**Test.** `SessionMoveFaultTest.longRequestIsAnsweredWhileTheNodesPauseInTurn`, formerly expected to fail.

**Cost.** A request that meets a second silent node leaves it 50 ms later, and at worst 2 s later. Pauses of more than 2 s in turn can still starve a long request.
