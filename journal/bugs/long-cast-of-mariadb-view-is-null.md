# A long cast in a MariaDB replica's view was NULL

**Found by** the author of [the fix that caused it](cast-of-replica-view-overrides-collation.md), before any release had the bug (`long_cast_of_mariadb_view_is_null`). A converted cast to a character set other than `utf8mb4`
returned NULL above half of `max_allowed_packet`.

**Cause.** The value passed through `UNHEX(HEX(x))`, and MariaDB limits the result of `HEX`.

**Fix.** The `MARIADB` dialect uses the `JSON_QUOTE` form for every character set. MariaDB 10.11 and BlipDB convert its result back with an implicit collation. Both kept every byte of `latin1` and `ascii`, and 12,289 code points of `utf8mb3`.

**Test.** `castAboveHalfOfMaxAllowedPacketKeepsItsValueOnAMariaDbReplica` in `ReplicationKnownIssuesTest`.
