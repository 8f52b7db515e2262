# Counting failed logins in a cluster

## Problem

MySQL counts failed logins in one server's memory. With that design five nodes allow five times the guesses, and a restart allows more.

## Options

Only the last was built. None was timed.

| Where the count is | Why not |
|---|---|
| Each node's memory, with a share of the limit | A limit of 3 cannot be split among five nodes, and a user behind a router would be blocked on some nodes only. |
| Memory, with messages between the nodes | A node that is cut off or restarted starts from zero. |
| The account's catalog record | Each guess would change the catalog version, for every session of every node. |
| A keyspace of its own | Chosen. At most `FAILED_LOGIN_ATTEMPTS` writes for each block or success, and none for other accounts. |

## What a shared count alone does not prevent

- **Parallel guesses.** A right guess only reads, and would overtake a thousand wrong ones that wait for their commits. The attempts of one account therefore queue on each node, and one transaction decides a batch in order.
  A batch with a failure always writes, even if a success in it restores the count; otherwise the batches of five nodes would not conflict.
- **Disconnecting early.** A node that has cached the password accepted a right one at once, and sent a wrong one a second challenge. That told the client the verdict before any failure was counted. Accounts with a count now get the error at once.
- **A node without a quorum**, or a write that fails, would answer without counting. Both now give every password the same error.

What remains is one guess for each other node at the moment of the block. Closing that needs a write for every successful login, which would make a connection storm a storm of conflicting commits.

## Exported hashes

`SHOW CREATE USER` prints the sealed credential. The open one would work at once in any cluster, but together with a recorded first login it permits a login ([why](bugs/recorded-login-with-stolen-store.md)).

pt-show-grants turns that text into `ALTER USER ... IDENTIFIED ... DEFAULT ROLE ...`, before the role is granted. `ALTER USER` accepts that and grants the role, as `CREATE USER` does.

## Found on the way

MySQL 8.4.2 refuses even `SET NAMES` in a session with an expired password, and so does BlipDB. A second `INTO` clause had the error number of a blocked account, 3955; MySQL's is 3953.
