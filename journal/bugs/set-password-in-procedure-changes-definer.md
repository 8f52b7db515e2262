# SET PASSWORD in a procedure changes the definer's password

**Found by** an independent test (`set_password_in_procedure_changes_definer`).

**Cause.** A missing `FOR` was resolved like `CURRENT_USER`, which in a definer's program is the definer. MySQL 8.4 binds `SET PASSWORD`, also `FOR CURRENT_USER()`, to the account that has logged in, but `ALTER USER` to the definer.

**Fix.** `SET PASSWORD` names the login's account. A definer other than that account then needs `CREATE USER`, as for any account.

**Test.** `AccessComparisonTest.accountStatementHasTheSameEffect` runs account statements directly and in procedures of four kinds, and compares the logins and grants afterwards. Six cases failed.
