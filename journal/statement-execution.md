# Running statements on the event loop

## Problem

At peak a node answers about 90,000 requests a second on 10,000 connections. Nearly every request waits for something
remote: a read barrier, a row lock or a commit. During a blip all connections of the affected node wait at once.

## Options

| Option | Evidence | Verdict |
|---|---|---|
| A virtual thread per connection | The network spike before this code measured 26 to 29.5 µs of CPU a request against 18 to 20 µs for Netty with epoll. RocksDB calls pin the carrier. | Not built |
| An asynchronous executor | Every operator would need a resumable form. | Not built |
| A synchronous executor that is abandoned and run again | One executor. A wait costs one more execution of a short statement. | Chosen |

`StatementExecution` is the state machine. A statement starts on its event loop with cache-only reads, 1,000 examined
rows and 128 KiB of output. Beyond any of these it is rolled back and runs on a worker. Its repetition has to be invisible:
user variables have an undo log, a `LOAD DATA` file is buffered, and streaming rows or calling `GET_LOCK` switches
repetition off first.

Workers are a `ForkJoinPool`, which adds a thread whenever one waits for a future. With a fixed pool, enough `GET_LOCK`
waiters would occupy every thread and the holder could never run `RELEASE_LOCK`. They later became virtual threads
([heavy clients](heavy-clients.md#waiting-statements)).

## Measurements

One node on three cores of a shared 32-core VM whose load average was 28 to 35, so times are inflated and vary by a
third; the counts and shares are the reliable part. sysbench `oltp_point_select`, 64 connections, 100,000 rows.

| What | Result |
|---|---|
| System calls for 50,000 queries and 64 logins (`perf stat`) | 50,196 `recvfrom`, 50,193 `sendto` |
| Process CPU a query, four warm runs | 15 to 22 µs user, 19 to 29 µs kernel |
| Share of CPU, text protocol | `send` 43%, RocksDB get 12%, barrier request and group thread 12%, `recv` 3.5%, shape scan and plan lookup 3.5% |
| TLS (BoringSSL) against plain, MariaDB Connector/J, one run each | 46 µs against 40 µs a query |
| Live heap per idle plain connection | 5.9 KB |
| 10,000 simultaneous logins, plain | 4.3 s cold, 1.8 s warm, none failed |
| The same with TLS | 12.1 and 12.8 s cold, 5.9 and 7.0 s warm |

The kernel dominates. [request-path.md](request-path.md) continues from here.

## Wrong guesses

- One timer per connection looked free. With 10,000 idle TLS connections the process used 1,170 ms of CPU in 4 s; with one
  sweep per event loop, 310 ms (one run each).
- `connect_timeout` first covered the whole login. In the cold TLS storms it cut off 12 and 205 of 10,000 clients. It now
  applies to each step, and handshakes compute on their own threads.
- Requests in progress could hold a sixth of the heap. One 60 MB statement with a non-Latin-1 character then ended a
  node with a 512 MiB heap, because the text is copied several times at two bytes a character. The limit is a sixteenth.
- A statement with only a comment was error 1065. MySQL answers OK, and the 8.4 client sends the comments of a dump.
- `SET sql_select_limit = 18446744073709551615` was read as -1 and clamped to 0, so queries returned no rows. A comparison
  with MySQL 8.4 found it.
