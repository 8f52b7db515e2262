# Three open bugs of drivers, routed writes and member changes

Each was found by an independent test, and has an expected failure. No fix has been attempted yet.

| Bug | Cause | Direction | Test |
|---|---|---|---|
| `large_outcome_closes_routed_writer` | See [its own file](large-outcome-closes-routed-writer.md). | Fixed since, except for a call. | `LargeOutcomeTest` |
| `r2dbc_mariadb_login_is_denied` | r2dbc-mariadb 1.3.0 hashes 19 bytes of the greeting's nonce. MySQL follows a wrong fast login with a full one; BlipDB follows it with a key request, and then checks the first response again. | A right key response can be a recording, so it must be followed by a fresh challenge. | `LoginKnownIssuesTest` |
| `replaced_member_does_not_see_newcomer` | The newcomer's file omits the member that it replaces, so it never dials it, and that member wants to have heard it. | Let the sequencer check the newcomer. | `SimulatedGrowthLimitTest` |
