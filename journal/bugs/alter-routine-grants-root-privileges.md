# The owner of a database gains the privileges of a routine's definer

**Found by** an independent test (`alter_routine_grants_root_privileges`). With `ALTER ROUTINE` alone, an account changed root's `SQL SECURITY INVOKER` procedure to `DEFINER`, and granted itself `SUPER` through it.

**Cause.** `ALTER PROCEDURE` and `ALTER FUNCTION` kept the stored definer without any check of it. The comparison with MySQL showed the same omission in `DROP` of a routine or view.

**Fix.** Altering, replacing or dropping a routine, and dropping a view, need `SUPER` if the definer has it, as MySQL requires `SYSTEM_USER`. MySQL still lets the owner gain the privileges of any lesser definer,
such as one who may read the payroll. So the change from `INVOKER` to `DEFINER` also needs what `CREATE ... DEFINER` needs.

**Tests.** `AccessComparisonTest.ownerOfTheDatabaseChangesTheSameDefinitions` differed from MySQL in seven cases. `routineDoesNotGainThePrivilegesOfAnotherDefiner` has the stricter rule.
