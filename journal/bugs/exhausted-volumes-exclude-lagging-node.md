# A lagging node could not catch up from exhausted volumes

All nodes were killed, one of them lacking a commit, and other files then exhausted the volumes. Each restart began a new segment of the log, and the budget of a quarter of the free space discarded the previous one.
The lagging node then needed a full copy, which such a volume does not give, and served nothing until space was freed.

Giving the copy anyway would not help a large store, since the joiner's volume is exhausted too. The log now keeps three segments at any free space, at most 192 MiB. A node that lacks more still needs space for a full copy.

`DiskSpaceTest.laggingNodeCatchesUpFromExhaustedVolumes` failed before. The test of the restart had been given a synchronization of the nodes to avoid this bug, which is removed.
