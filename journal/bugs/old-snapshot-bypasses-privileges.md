# An open transaction read objects that its account was never granted

**Found by** an independent test of access control.

**Symptom.** An administrator dropped a column, narrowed a view or swapped in a sanitized table, and then granted `SELECT`. An older transaction read the old object.
It also read a view whose definer had lost the privilege.

**Cause.** Names were resolved in the snapshot's catalog and grants, which refer to names, in the latest. Definers were checked only during planning, in the snapshot's catalog.

**Fix.** A plan lists what its definers need (`ViewPrivilege`), and `PlanPrivileges` checks that in the latest catalog at each execution. If any table or view of the plan has changed
since the snapshot, all privileges must also hold in the snapshot's catalog, or the statement gets 1412. The rule covers the whole plan, because an unchanged view can be granted after its table was swapped.

**Rejected.** Error 1412 for every changed object would break the promise that a transaction sees its snapshot's schema. Both catalogs for every statement would keep a new grant from reaching open transactions.

**Limits.** Rows that were deleted before a grant remain visible to an older snapshot, as in any multi-version read.

**Definitions.** `SHOW CREATE` and `information_schema` showed the snapshot's definitions under the current grants. They now give 1412 for a changed object if the account has a newer grant.

**Test.** `SnapshotPrivilegeTest`.

**Cost.** A definer's privileges are looked up at each execution; not measured.
