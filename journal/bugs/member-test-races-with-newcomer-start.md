# A test of member changes races with the newcomer's start

**Found by** CI, once, while the host withheld about half of the CPU. In `OnlineChangeTest`, `member add --replace` exited with 1: "The change is NOT in force yet".

**Cause.** The test launched the newcomer and ran the command at once. The command reports a newcomer that is absent for 10 s, as the manual says, so the test also required a JVM to start within 10 s.
The run's node logs were deleted, so that a slow start caused this failure is inferred.

**Fix.** The test waits until the newcomer's admin port answers. Its assertions are unchanged.
