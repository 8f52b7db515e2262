# Server-side cursors

## Problem

Connector/J with `useCursorFetch` ran out of a 128 MiB heap on a million rows, because the server declined the cursor and sent all rows.

## Options

| Option | Verdict |
|---|---|
| Suspend the query between fetches | It would keep a worker, a snapshot and the session's statement state, while the client runs other statements. MySQL materializes too. |
| A cursor for every execution that asks | With `defaultFetchSize` that is every query. Its rows exist on one node, so such a session could not move in a blip, and each query would take a second round trip. |
| A cursor only once the result exceeds the 128 KiB output buffer | Chosen for the drivers that accept it; [others lose a row](bugs/vertx-cursor-loses-row.md). A result of that size could not move while it was half sent either. |

The encoded row packets go to a spill file, so a fetch only copies bytes. Each cursor charges its buffers to the statements' memory pool, which bounds their number without another limit.
