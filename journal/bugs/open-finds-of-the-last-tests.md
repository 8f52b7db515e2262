# An open bug of a zone's crash

It was found by an independent test, and has an expected failure. No fix has been attempted yet.

| Bug | Cause | Direction | Test |
|---|---|---|---|
| `zone_that_stalls_then_crashes_fails_requests` | New with [the limit of two crashes](request-crashes-all-nodes.md). A node that a request left alive counts by itself, even if it then recovered, so its zone counts twice. | [Fixed since](stalled-zone-fails-requests.md). | `ZoneLossTest` |
