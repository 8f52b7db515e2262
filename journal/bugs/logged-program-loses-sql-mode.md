# A replica gets a program with another SQL mode and collation

**Found by** an independent test (`logged_program_loses_sql_mode`). On the promoted replica, a procedure stored rows that the cluster rejected.

**Cause.** The event had only eight modes. In the `MARIADB` dialect, every `0900` collation of the connection became `utf8mb4_general_ci`, which pads and conflicts with the logged tables' collation.

**Fix.** `DefinitionSettings.ofLoggedDefinition` decides what is logged. A program has its whole mode, and views and programs have an equivalent collation. A table statement still omits the modes that could only make the replica reject it. `ONLY_FULL_GROUP_BY` is omitted for MariaDB, which detects no functional dependence. A collation that MySQL lacks is refused on the cluster: with its id in the event, a MySQL 8.4 replica reported no error.

**Test.** The routes `to-MYSQL` and `to-MARIADB` of `DefinitionTransferTest`.

**Cost.** `LoggedStatement` has one more field under cluster version 6. A record without it keeps its former bytes, since all nodes must write the same log.

Views needed more: see [their casts](replica-view-loses-collation-of-cast.md) and [their literals](logged-view-rejects-filter-on-mariadb.md).
