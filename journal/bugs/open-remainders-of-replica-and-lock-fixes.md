# What remains of three fixes

Each was found by the author of its fix, and has an expected-failure test. No fix has been tried for any of them.

| Issue | Remainder of | Cause |
|---|---|---|
| `compared_format_overrides_collation_on_mariadb` | [Collations on MariaDB replicas](../collations-on-mariadb-replicas.md) | The `COLLATE` clause of the compared literals stays explicit in the result of `DATE_FORMAT`. |
| `virtual_uuid_is_null_on_mariadb` | [Reordered UUIDs](logged-uuid-is-reordered.md) | Adding a virtual column reads no row, so nothing refuses the value. |
| `nowait_in_function_locks_out_of_order` | [The order of such reads in a call](nowait-in-call-locks-out-of-order.md) | The statements of a function or trigger share one lock request, at their invoker's end. |
