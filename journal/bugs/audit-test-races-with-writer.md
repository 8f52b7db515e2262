# `SessionAuditTest` raced with the audit writer

**Found by** a run of the suite. Two tests failed now and then in their setup, with `FileAlreadyExistsException`.

**Cause.** They made the log unwritable by moving its directory and creating a file of that name. Results and logins are written asynchronously, and the test's sink created the directory for each line.
With a delay of 100 ms in the sink and 200 ms between the two steps, all 5 cases failed.

**Fix.** The sink no longer creates the directory, so the move alone makes the log unwritable, atomically. No assertion has changed.
