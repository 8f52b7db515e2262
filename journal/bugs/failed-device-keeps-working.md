# A test's failed device could keep working

**Found by** a full test run on a busy machine, in which the node of `DiskFailureTest` did not exit after its disk had failed.

**Cause.** `LoopVolume.failDevice` truncated the image, and then set the device's capacity to the image's size. A write in between extended the image again, and all blocks below it stayed writable.
With those two commands beside a plain writer that syncs every 2 ms, the device kept 133 MiB and the writer saw no error, in two of two runs. When the test failed a second time, its image had grown back to 48 GiB.

**Fix.** The file system is frozen during both commands. The same writer then got an I/O error, and the capacity was 0. The tests' assertions and timeouts are unchanged, and an independent review found them as strict.

**Cost.** None in the product. The freeze syncs the volume, so the failure starts with the next write.

**Replaced.** That sync made the fault milder: no dirty page and no write was in flight when the device failed. The two commands run without a freeze again, and are repeated until the device reports a size of 0.
The original fault was wrong only in that it sometimes did not happen, and this one checks that it did.
