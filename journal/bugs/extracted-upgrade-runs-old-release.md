# An archive that was extracted over an installation ran the old release

**Found by** an independent test of the operator's tools. No release had the bug.

**Symptom.** After the extraction and a restart, the node was ready, but `--version` printed 0.1.0 and the cluster stayed at version 3.

**Cause.** The launcher put every jar of `lib/` on the class path, in the order of their names. Both earlier releases name their jars 0.1.0, so those remained and came first.

**Fix.** An archive has its jars in `lib/VERSION/`, and the launcher reads the version from a file beside it. An earlier launcher that is extracted over it finds only its own jars.

**Test.** `ReleaseArchiveTest.archiveIgnoresTheJarsOfAnEarlierInstallation`.

**Cost.** The earlier jars stay on disk until they are deleted.
