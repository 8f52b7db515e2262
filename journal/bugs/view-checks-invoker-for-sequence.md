# A definer view used a sequence with its invoker's privileges

**Found by** a review of the fixes to access checks.

**Symptom.** A query of a view with `NEXTVAL` got 1142, although the definer had the privilege. Conversely, the definer's privilege was not needed.

**Cause.** Sequences are resolved and checked during execution, which knew only the session's account.

**Fix.** A bound call carries the definer of the view in whose text it stands, by the same rule as `CURRENT_USER()`. A dropped definer has no privileges.

**Test.** `AccessCheckTest`, which also calls `NEXTVAL` beside a view, in queries and writes, without the privilege.

**Cost.** None is expected; not measured.
