# The on-sale reported different seats on identical nodes

**Found by** an on-sale on five machines, with direct connections and one node short of CPU. The ten clients closed their connections with
COMMITs of unknown outcome, and eight then reported "the nodes' seat checksums differ", and no other wrong answer.

**Cause.** `OnSale` takes each node's snapshot at its own instant. The slow node was still committing abandoned transactions between them.

**Reproduced** on three local nodes, one of them stopped for 220 of every 260 ms, in four rounds of overload. Each round had two clients with the old
comparison and two with the new one.

- Five of the eight old clients reported the difference. Once the load had ended, all columns of `seats` were equal on all nodes for every client, and
  `blipdb verify` found identical replicas after each round. In all five, the final checksum was the one that the slow node had returned.
- None of the eight new clients reported it. Four of them logged their snapshots. In one, the nodes returned 22, 21 and 21 commits of unknown outcome,
  and then 22 each; in another 8, 6 and 6, and then 8 each.

**Inferred.** That the run on five machines had the same cause. Its data was not kept, so its nodes were never compared at rest.

**Fix.** `NodeComparison` reads the nodes again only if the checksums differ and a further commit of unknown outcome has become visible. Every node
must then return all such commits that any node returned before. There is no sleep or timeout, and any other difference is reported as before.
Repeating until the checksums stop changing was rejected: it would accept a node that lags behind a commit which another node has already returned.

**Test.** `NodeComparisonTest`, with scripted snapshots: late commits pass, and a lasting difference, a lagging node and a vanished commit are reported.

**Cost.** One more verification for each repetition, which also counts that verification's other findings again.
