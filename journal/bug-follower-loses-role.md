# The follower loses a role that MariaDB keeps

**Found by** a comparison of logins after 27 account scripts on MariaDB and its follower. **Open**; no fix was tried.

**Symptom.** An account gets 1142 only on the follower after its default role is revoked and granted again, or after `DROP USER IF EXISTS` names the role.

**Cause.** As in MySQL, being the default is an attribute of a role's grant, and a role is a locked account. MariaDB stores the default with the account, and has separate names for roles. A fix needs both in the catalog.

**Test.** `MariaDbFollowerTest.defaultRoleStaysActive`.
