# The migration guide grants privileges before their tables exist

**Found by** an independent test (`guide_grants_precede_tables`).

**Symptom.** The grants of step 2 failed with 1146 and 1305, and the application had no privileges after the switch.

**Cause.** The guide ran `SHOW GRANTS` before the copy.

**Fix.** The accounts, which definers need, come before the copy, and their grants after it.

**Tests.** `MigrationExactnessTest.guideCreatesAccountsBeforeTheCopyAndGrantsAfterIt`.
