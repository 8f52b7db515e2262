# A replay mixed two definitions of a procedure

**Found by** an independent test (`replay_mixes_two_versions_of_procedure`). A transaction committed two tickets and no payment.

**Cause.** The replayed `CALL` ran the new definition, and the recorded later steps the old one. The digest of a position had only the name of each procedure.

**Fix.** The digest has a hash of each definition. It also lacked the SQL mode, the targets of `OUT` parameters, `ROW_COUNT()`, the active handlers and most items of conditions, which it now has.

**Test.** `replayDoesNotMixTwoDefinitions` in `CallRepetitionTest`.
