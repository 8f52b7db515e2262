# Clients that held all file descriptors stopped a node

**Found by** reading the code after [a similar bug](commit-hint-needs-file-descriptor.md).

**Symptom.** With `ulimit -n 1024` and 930 connections, the next large insert ended the node with `cannot allocate a log segment: Too many open files`.

**Cause.** Nothing related the accepted sockets to the descriptor limit. A socket that gets 1040 also holds a descriptor, so a lower `max_connections` would not suffice.

**Fix.** `SocketLimit` reserves a quarter of the descriptors, or up to half of a limit below 4,096. The last 64 sockets get 1040, after which a router can still
start a channel. Further ones wait in the kernel's backlog. Routed sessions need no descriptor, and do not count.

**Test.** `DescriptorLimitTest`.

**Cost.** With a limit of 1,024, a node admits 448 direct clients instead of about 930. The systemd unit's limit allows more than the default `max_connections`.
