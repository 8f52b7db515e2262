# Keys with a long common prefix exceeded `memory`

**Found by** an independent test, as a lead (`long_key_prefix_exceeds_memory`). With `memory` at 2 GiB, inserting 320,000 keys that share 2,900 bytes took a node to 3,272 MiB.

**Cause.** RocksDB's index has a whole key for each block by default. A compaction keeps the index of its output in memory, and ends that file by its compressed size. These rows compress to a fiftieth.
The JVM's native memory stayed constant, and the peak came after the sixteenth flush, which starts a compaction.

**Fix.** Only every sixteenth index entry has its whole key. The peak of the same run was 1,616 MiB, and 1,737 MiB after 560,000 keys. Existing files change with their next compaction, and the format's version stays.

**Test.** `RocksSettingsTest`.

**Cost.** None that was measurable: in five alternating rounds over 3 million short keys and a partitioned index, a read of RocksDB took 6.6 to 8.3 µs of CPU time before, and 6.3 to 8.3 µs after.
With an unpartitioned index, as in level 0, it took 3.9 to 5.7 and 3.9 to 4.3 µs. The machine was busy.

**Limit.** Not tried: long, compressible prefixes that only a few neighboring keys share. The index still repeats those.
