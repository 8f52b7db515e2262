# A replayed EXECUTE kept the values of its first execution

**Found by** an independent test (`replayed_execute_keeps_stale_arguments`). A procedure with dynamic SQL sold one seat twice at `SERIALIZABLE`.

**Cause.** `CallStep` held the prepared statement, bound to the values of the user variables. A replay computed those variables again, but used the recorded step.

**Fix.** A step holds nothing of the session. Each execution finds and binds the named statement, as that of a client does.

**Test.** `replayedExecuteUsesTheCurrentVariables` in `CallRepetitionTest`.
