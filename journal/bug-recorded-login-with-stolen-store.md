# A recorded first login and a stolen store permit a login (open)

**Found by** a review of the project's own records.

**Symptom.** Someone who has a data directory or backup, and has recorded an account's first login on a node without TLS, can log in without the password. The recorded key response decrypts the digest,
and the digest unmasks `SHA256(password)` in that response, which answers any nonce.

**Why no fix is possible within the other promises.** Three promises meet: stock drivers log in without TLS or options, also for the first time on a node; a backup restores the accounts; and a backup has no keys.
So a restored node verifies a first login from the backup and the bytes on the wire alone, and whoever has both can compute all that the node does. To verify an answer to a fresh nonce, the node needs the digest, and the digest with any one answer yields the hash.

| Option | What it breaks |
|---|---|
| Also encrypt the digests under `encryption.key` | A backup restored under a new configuration loses every password, and clusters of release 0.1.0 have no such key |
| MySQL's full login over RSA or TLS | Both Connector/Js refuse it without TLS or an option |
| A secret or changing nonce for the key request | The recording has both the nonce and its answer, and re-encrypting for a new nonce does not change a stolen copy |
| Store only hashes of the answers to a list of one-time nonces | Every login uses one up, and only the password could extend the list |

**What bounds it.** `require_tls`, or a client that uses TLS, prevents the recording. Changing the password ends the exposure. Either part alone permits no login.

**Test.** `LoginKnownIssuesTest.storedCredentialAndARecordedFirstLoginPermitNoLogin`, expected to fail.
