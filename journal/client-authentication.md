# Salted passwords for default drivers

## Problem

MySQL stores a salted, slow hash for `caching_sha2_password`. The challenge-response fast path works only after a full
login has put `SHA256(SHA256(password))` in that server's memory, and a full login needs TLS or RSA. Both Connector/Js
refuse RSA by default. In a cluster the cache is cold on each node after each restart, so a client without TLS would fail
exactly when it fails over.

## Options

| Option | Default drivers without TLS | A stolen data directory or backup |
|---|---|---|
| As MySQL | Fail on a cold node | Salted, 5,000 rounds |
| Default to `mysql_native_password` | Work, except clients built without that plugin | Unsalted SHA-1 |
| Store the fast-path digest (built first; last in `2417572`) | Work | Unsalted SHA-256 |
| Encrypt that digest under a cluster key | Work | The key lies beside the data directory, and a backup restored without it loses every password |
| Encrypt it under a hash of the client's answer to a fixed nonce (chosen) | Work | Salted, 100,000 rounds of PBKDF2 |

## A wrong conclusion

The first analysis concluded that no salted form exists: the client masks `SHA256(password)` with a hash of the unsalted digest and the nonce,
so the server needs exactly that digest. That is true, but it needs it only in memory. The analysis overlooked that the server chooses
the nonce and may ask twice. The answer to a *fixed* nonce is a function of the password alone, so it can serve as a key.

1. The client answers the greeting's random nonce. The server cannot check that yet.
2. The server sends a plugin switch with the account's fixed nonce, derives a key from the answer, decrypts the digest and caches it.
3. It checks the first answer against the digest. The second one could be replayed, so it never proves anything by itself.

Later logins on that node take step 1 only. The password still never crosses the network, unlike in MySQL's full login, which sends
it to a server whose certificate drivers do not verify by default.

## What the drivers forced

`FirstLoginTest` runs both Connector/Js, both command-line clients, PyMySQL, mysql2 and sysbench with their defaults.

- Most drivers answer only one switch, and some answer the greeting with `mysql_native_password` whatever it names. So both plugins'
  digests are encrypted, and the first answer may come from either.
- PyMySQL 1.0 takes the zero byte that ends the switch packet for a part of the nonce. The digests are therefore encrypted twice.
- Some drivers answer `COM_CHANGE_USER` with the most recent nonce, so after a fixed one the server challenges again.
- The C libraries send an empty first answer if their default plugin is not the greeting's, and libmysqlclient also in `COM_CHANGE_USER`.
  Answering that with a switch left none for the fixed nonce, so the first login after a restart failed. Taking it for an empty password
  refused every `mysql_change_user` and every native login to a native account. Their plugin is in fact waiting for a nonce, and accepts it as
  plain plugin data, which uses up no switch. MySQL's full login would also do, but only with TLS or RSA. The same bytes from another driver mean
  an empty password, so the `_client_name` attribute decides. Checked against libmysqlclient 8.0 and 8.4, Connector/C 6.1 and libmariadb.

## Costs and limits

- Key derivation has one thread, equal attempts share one derivation, and failed ones are remembered. A reconnect storm costs one
  derivation for each account, also with a wrong password. Beyond four different pending guesses at one account, a login gets 1040.
- A client that starts with a third plugin needs two switches on a cold node. libmysqlclient with `sha256_password` as its
  default answers only one, so its first login after a restart fails; that attempt warms the cache. The same
  exchange reveals whether an account has logged in on the node. Otherwise an unknown user sees what a wrong password sees.
- A recorded unencrypted login permits fast offline guessing, as in MySQL, and a recorded *first* login together with a stolen store
  permits a login. `require_tls` prevents the recording.
- `mysql_native_password` accounts stay unsalted, because imported hashes come without a password from which to derive a key.
- The configured root password is in no log, store or backup: the catalog holds a marker. It once held the digest, and a backup
  restored under a new configuration refused the new password.

## Stale accounts

Verifying against the local catalog alone could refuse an account that was just created on another node, or accept a
password that was just changed. Always waiting for a read barrier would lock monitors out during a partition. A login
waits for a barrier for at most 100 ms, and a refusal is always confirmed by a complete barrier.

## Logins on a node that is cut off

A login waited 100 ms for a barrier and then trusted the local accounts, so an old password or a locked account got a session that could read and
write after the blip. Refusing such logins would lock out monitors and drivers that cancel a statement, and a list of monitor accounts would be
one more setting to get wrong. The session is now *unconfirmed*: it keeps the client's proof, may read the status, and is verified again after
the next barrier. A password that changes between the login and that barrier also closes it, since the order of the two is unknown.

Preparing a statement answered from the local catalog too. It now takes a barrier, unless its transaction has a snapshot. A driver that prepares
every autocommit statement anew pays a second barrier round for it; that cost was not measured.
