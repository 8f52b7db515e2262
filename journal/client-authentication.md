# Password exchange without a cache

## Problem

MySQL stores a salted, slow hash for `caching_sha2_password`. The challenge-response fast path works only after a full
login has put `SHA256(SHA256(password))` in that server's memory, and a full login needs TLS or RSA. Both Connector/Js
refuse RSA by default. In a cluster the cache is cold on each node after each restart, so a client without TLS would fail
exactly when it fails over.

## Options

| Option | Default drivers without TLS | A stolen data directory |
|---|---|---|
| As MySQL | Fail on a cold node | Salted and slow to attack |
| Default to `mysql_native_password` | Work, except clients built without that plugin | Unsalted SHA-1 |
| Store the fast-path digest in the catalog (chosen) | Work | Unsalted SHA-256 |

The chosen option has no full-login path and no RSA key, and the password never crosses the network. The stored digest
alone does not permit a login. Only this option was built.

## Review: can the digest be salted?

No, while default drivers must work without TLS. The client masks `SHA256(password)` with a hash of the unsalted digest and
the nonce, so the server needs exactly that digest, and MariaDB Connector/J by default has neither TLS nor RSA.

| Considered, not built | Why not |
|---|---|
| Encrypt the digests under a cluster key | The key would lie beside the data directory, so it protects only backups. A backup restored without the key would lose every password. |
| A salted hash for `REQUIRE SSL` accounts only | The password would be sent to a server whose certificate drivers do not verify by default, which is a larger exposure. |

A digest together with one recorded unencrypted login does permit a login; `require_tls` prevents the recording.

The review did find that the first `CREATE USER` also stored the digest of the configured root password. A backup restored
under a new configuration therefore refused the new password, contrary to the manual. The catalog now stores a marker
instead, so the configured password's digest is in no log, store or backup.

## Stale accounts

Verifying against the local catalog alone could refuse an account that was just created on another node, or accept a
password that was just changed. Always waiting for a read barrier would lock monitors out during a partition. A login
waits for a barrier for at most 100 ms, and a refusal is always confirmed by a complete barrier.
