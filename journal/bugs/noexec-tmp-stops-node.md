# A node did not start with a noexec /tmp

**Found by** an independent test of the operator's tools.

**Symptom.** The node exited with an `UnsatisfiedLinkError`.

**Cause.** RocksDB's native library was extracted to the temporary directory at each start. So were those of Netty.

**Fix.** The build extracts them beside the jars, and the launcher puts that directory on `java.library.path`.

**Test.** `ReleaseArchiveTest.archiveRunsTheDemoOutsideTheCheckoutOnItsOwnRuntime` checks the path of every loaded library.

**Cost.** An installation has these libraries uncompressed.
