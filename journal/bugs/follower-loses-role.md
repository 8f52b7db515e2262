# The follower loses a role that MariaDB keeps

**Found by** a comparison of logins after 27 account scripts on MariaDB and its follower.

**Symptom.** An account gets 1142 only on the follower after its default role is revoked and granted again, or after `DROP USER IF EXISTS` names the role.

**Cause.** As in MySQL, being the default is an attribute of a role's grant, and a role is a locked account. MariaDB stores the default with the account, and has separate names for roles.

**Fix.** `Account.revokedDefaultRole` keeps a default role that a followed statement revokes or drops, until it is granted again. `Account.createdAsRole` lets `IF EXISTS` skip an account of the other kind, so `DROP ROLE IF EXISTS` also keeps a user. Creating both kinds under one name stops replication.

**Cost.** Two optional catalog fields. An account of an earlier release counts as a role if it is locked, has no password and has the host `%`.

**Tests.** `MariaDbFollowerTest.defaultRoleIsActiveIfItIsOnTheSource` and `userWithTheNameOfARoleStopsReplication`.
