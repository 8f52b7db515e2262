# REPLACE gets 1062 from a unique key that is being added

Found by an independent test of schema changes. It is open; these options were assessed, and none was built.

| Option | Assessment |
|---|---|
| Replace or update the other row | If the change then fails, a row is lost to a key that never existed. |
| Wait for the change | It blocks writes for as long as the copy takes, and the writer's row locks can stop the change. |
| Accept the row and fail the change, as MySQL does | Every writer, batch and publication would have to honor a mark that the new index is incomplete. The failure in `Progress` could now be that mark, but new constraints are promised to bind writes from the start. |

**Test:** `TransactionKnownIssuesTest.replaceSucceedsWhileAUniqueKeyIsAdded`, an expected failure.
