# A program that preceded its view failed on a MariaDB replica

**Found by** the author of [an earlier fix](view-with-text-function-stops-mariadb-replica.md), before any release had the bug (`program_before_its_view_fails_on_mariadb`). A procedure got 1267 for `state = 'sold'`
on a view's column of literals, if the view was created after it or read by a prepared statement.

**Cause.** `LoggedProgramCollation` gave a program the collation of views only if it named an existing view.

**Fix.** An undefined table counts as a view, unless the program creates it or names it in `WITH`. So does `PREPARE`.

**Test.** "programs that are logged before the view that they read" in `DefinitionTransferTest`.

**Open.** A program still gets 1267 if a view later replaces its table (`logged_definition_mixes_collations_on_mariadb`). [The alternatives](../collations-on-mariadb-replicas.md#programs) give wrong results instead.
