# A stalled HTTPS upload never times out

**Found by** an independent test (`archive_upload_never_times_out`). The server stopped reading one upload, and the archive stopped without a retry or a message.

**Cause.** The SDK's timeout interrupts the thread and closes the connection. A platform thread in a socket write ignores the interrupt, and closing TLS waits for that writer. Only the chunks of a backup used virtual threads.

**Fix.** `S3ObjectStore` runs every request on a virtual thread.

**Test.** `S3ObjectStoreTest.uploadOfAPlatformThreadThatStallsIsRepeated`, over TLS.
