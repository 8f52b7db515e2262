# A recorded first login and a stolen store permit a login

**Found by** a review of the project's own records.

**Symptom.** Someone who has a data directory or backup, and has recorded an account's first login on a node without TLS, can log in without the password. The recorded key response decrypts the digest,
and the digest unmasks `SHA256(password)` in that response, which answers any nonce.

**Why no fix is possible within the other promises.** Let `H` be `SHA256(password)`, and `D` the digest `SHA256(H)`.

1. Stock drivers must log in without options, on every node and also the first time. MariaDB Connector/J then uses neither TLS nor RSA, so all that a node can get from it is `H XOR SHA256(D, nonce)`, or the SHA-1 equivalent, for nonces of its choice.
2. A backup must restore the accounts into a new cluster, and has no keys. So that cluster decides a login from the backup and the bytes on the wire alone. Whoever has both can compute all that it does.
3. Either it can check the answer to an unpredictable nonce. That takes the mask, and so `D`; the mask and the recorded answer yield `H`, which answers every nonce.
4. Or it can check only a stored set of nonces. Then it either asks one again, for which a recorded answer is valid, or runs out of them and refuses the right password.

Step 2 is needed: the promises about drivers and plugins alone would permit a key outside the data directory and the backup.

| Option | What it breaks |
|---|---|
| Also encrypt the digests under `encryption.key` | A backup restored under a new configuration loses every password, and clusters of release 0.1.0 have no such key |
| MySQL's full login over RSA or TLS | Both Connector/Js refuse it without TLS or an option |
| A secret or changing nonce for the key request | The recording has both the nonce and its answer, and re-encrypting for a new nonce does not change a stolen copy |
| Store only hashes of the answers to a list of one-time nonces | Every login uses one up, and only the password could extend the list |

**What bounds it.** `require_tls`, or a client that uses TLS, prevents the recording. Changing the password ends the exposure. Either part alone permits no login.

**Test.** `LoginKnownIssuesTest.storedCredentialAndARecordedFirstLoginPermitNoLogin`, expected to fail.

## Closed

The proof stands, so one of its steps had to go. The part of a credential that a recording unlocks is now encrypted under `encryption.key` (`CredentialVault`), for both plugins.
Beside it lies a salted hash of that part. Both can be computed from a stored credential without its password, so `CredentialSealing` converts those of earlier releases.

A cluster that is restored under another key cannot open them. It asks for the password itself, by MySQL's full login over TLS or RSA, recomputes the part, compares its hash, and stores it under
its own key. So no password is lost, and step 1 is given up for one login of each account: the Java and Node.js drivers refuse RSA without an option.

| Rejected | Why |
|---|---|
| Encryption alone | A restore without the key loses every password |
| Leaving `mysql_native_password` as it is | Its stored digest and any recorded login permit a login too |
| A key derived from `root-password` | It can be guessed, and operators change it |

The RSA key belongs to the process. A router that moves a login between the key and its use makes that login fail, once.
Logs, archives and backups from before the conversion keep the earlier form until the password changes.

Tests: `LoginSafetyTest`, `RestoredLoginTest` with seven driver configurations, and `AccountStatementsTest`.

An independent test found two faults of the recovery:

- A member with a wrong key replaced the ciphertext after a full login, so the healthy members could no longer open it, and the account alternated between the keys. A recovery now adds
  its ciphertext. Keeping the earlier one exposes nothing that the earlier backups do not. A key fingerprint in the store was rejected, since it would refuse an operator who supplies the old key late.
- With `mysql_native_password`, a recovered current password and an unrecovered retained one asked for different plugins in turn: MariaDB's client never returned, and others lost the connection.
  Such an account now stays with the full login, which checks both.

Tests: `CredentialVaultTest`, and `RestoredLoginTest.retainedNativePasswordIsRecoveredAfterTheCurrentOne`.
