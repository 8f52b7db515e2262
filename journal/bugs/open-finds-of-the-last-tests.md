# Two open bugs of a zone's crash and a logged view

Each was found by an independent test, and has an expected failure. No fix has been attempted yet.

| Bug | Cause | Direction | Test |
|---|---|---|---|
| `zone_that_stalls_then_crashes_fails_requests` | New with [the limit of two crashes](request-crashes-all-nodes.md). A node that a request left alive counts by itself, even if it then recovered, so its zone counts twice. | Count it only if it never recovered. For a real stall, the two cases differ in whether the second node stalled too. | `ZoneLossTest` |
| `logged_view_rejects_filter_on_mariadb` | New in 0.5.0: a view is logged with its collation. MariaDB refuses to compare its literals with those of a `utf8mb4_general_ci` session. | Keep the collation only where the view's rows depend on it. | `ReplicationKnownIssuesTest` |
