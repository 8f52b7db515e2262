# AUTO_INCREMENT from reserved blocks

## Problem

Ids must never repeat, must not depend on the view, and must be evenly spaced within a statement, because Connector/J
computes generated keys from the first one.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Galera's offset and step per member | The step changes with the view while connections cache it. |
| A counter in the inserting transaction | All inserts into a table conflict. |
| Blocks per node, reserved by separate transactions | Chosen. Ids are not ordered across nodes. |

## Traps

- Another node can insert an explicit id inside this node's block. A generated id then looks like a duplicate, and
  REPLACE would overwrite an unrelated row. Such a conflict discards the block and restarts the statement.
- A statement that moves from the event loop to a worker runs twice, so it returns its ids first.
- Raising the counter for each explicit id would cost a restore one commit per row. It is raised once per statement.
- Blocks first only grew. With three connections inserting explicit ids near the maximum and nine generating ids, on
  three nodes, the nodes kept discarding full-size blocks: 57,483 rows used ids up to 7,159,777. Starting small again
  after a discard gave 44,984 rows with ids up to 81,017, at 9,573 instead of 12,717 successful statements in 5 s (one
  run each). Neither run repeated an id or replaced a row.
