# A child locked no parent that a failed statement had checked

In an independent test (`failed_insert_leaves_parent_unlocked`), an `INSERT` at `READ COMMITTED` failed on its second foreign key. The next one succeeded, and left the first parent unlocked.

## Cause

A reference lock was requested only for a new access, and only beside another explicit lock. The failed statement had no such lock, and kept its access. The replay of a moved transaction
requested no reference lock either, so one that its previous node had not got was lost.

## Fix

An entry records whether its reference lock was requested, and each check adds the lock until it was. References that no request has carried become weak locks when the statement ends.
`ParentLockTest` has the failed statement, and `WeakLockMoveTest` the move.
