# JSON_SEARCH exhausted the heap

**Found by** an independent test, `json_search_exhausts_heap`.

**Symptom.** A search in a document of 260 kB ended the node.

**Cause.** It built the path of every string before matching any, and charged none. The estimate of a document also omitted its keys and escapes.

**Fix.** `StringPathSearch` keeps one current path, and charges each match before it copies that. A container stores its size with keys and escapes, so a value that occurs many times is charged without a traversal.

**Test.** `StatementCostTest.smallResultsNeedLittleMemory` and `copiesOfALargeValueAreCharged`.

**Cost.** Building a document reads its strings once more. Not measured.
