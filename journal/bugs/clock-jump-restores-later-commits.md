# After a backward clock jump, `--until-time` restored the mistake that it should undo

**Found by** an independent test of the operator's tools. The archiving node later ran for 2 s with its clock an hour behind, and a restore to a time within that hour included all commits up to then.

**Cause:** the reader took the highest seqno of any mark before the target, so one wrong mark spoiled the whole hour.

**Fix:** only the nearest mark on each side of the target counts, with those within 1 s of it. If they contradict each other by more than 1 s, the restore refuses and names both. With less skew, it restores nothing that one of the clocks calls later.
The report's proposal, to ignore marks beyond the first later one, would silently restore too little after a forward jump.

**Same mistake elsewhere:** `prune-archive` ordered time files by their names, which come from the clock, and after a forward jump deleted marks that the backup needed. It now reads a file before deleting it.

**Test:** four cases in `ArchiveReaderTest`. **Cost:** the time files are read twice. Archives of nodes whose clocks differ by more than 1 s need `--until-seqno`, or one node's archive.
