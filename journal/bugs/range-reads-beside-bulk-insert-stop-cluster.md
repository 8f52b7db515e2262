# Lookups beside a bulk insert stopped every node

**Found by** an independent test (`range_reads_beside_bulk_insert_stop_cluster`). The commit of 50,000 index lookups stopped all nodes for a minute.

**Cause.** Each lookup is a range, and its search of the conflict window walked one hash chain with every key that was committed to the index meanwhile.

**Fix.** `ConflictSearch` counts the nodes that one entry's searches visit. Once they have cost as much as sorting the window's accesses, it sorts them into interval trees. Verdicts are unchanged.

**Test.** `ConflictSearchTest`: 3,000 lookups took 812 million steps, and now take 5.5 million.
