# A dumped view with a common table expression keeps its database

**Found by** the developers of related fixes, and reproduced by an independent test. Still open.

**Symptom.** If a view reads `shop.seat` after a common table expression named `seat`, its dump still reads `shop` when it is loaded under another name.

**Cause.** `QueryRewriter.removeDatabaseQualifiers` keeps all qualifiers, because the unqualified name could mean the expression.
MySQL omits an unused expression from the dump. If the view reads both, its copy is wrong too: it reads only the expression.

**Test.** The cases of `dumped_view_with_cte_keeps_database` in `SessionKnownIssuesTest`, which are expected to fail.
