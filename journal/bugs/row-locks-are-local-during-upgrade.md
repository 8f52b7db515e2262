# Row locks are local while a member runs 0.1.0

**Found by** the design, which had admitted it.

**Symptom.** At cluster version 1, `FOR UPDATE` excludes only on its own node.

**Cause.** Release 0.1.0 can neither apply lock entries nor reject a writeset for them, and all members must reach the same verdicts.

**No fix.** The sessions of a 0.1.0 member cannot be made to wait. Refusing `FOR UPDATE` would stop applications during the rolling upgrade.

**Test.** `UpgradeKnownIssuesTest.rowLockExcludesOnOtherNodes`, an expected failure.

**Closed** by [one version at a time](../one-version-at-a-time.md): this release serves no client below its own cluster version, and is never in a cluster with 0.1.0.
The expected failure is gone with the mode that it tested. `VersionChangeTest` checks that a transaction fails at version 4, and that row locks exclude across the version change.
