# Telling a rollback from a copy that shares the archive

## Problem

A cluster that was rolled back must abandon its archive. A copy that runs beside its original must not touch it. Both start from the same disks, with the same ids.
In a test the copy abandoned the archive, and a restore of the original then gave the copy's rows.

## Options

Only the chosen one was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| A random id for each history | Rejected. It separates the files, but a backup from before the copy belongs to both histories, so a restore could not choose. |
| The writer stops when its history is abandoned | Not enough. The copy would keep the archive, and the original would have none. |
| A file lock | Rejected. S3 has none, and a lease there needs clocks or conditional writes. |
| Never abandon without a command | Rejected. After a rollback the archive would stall until writes stop. |
| Observe the time marks | Chosen. An archiving node adds marks every 0.1 s, or every second in S3, also when idle and in every release. It needs no new format and no clock. |

Two changes count as another writer, since one can be a delayed request of the previous process. The refusal lasts until the process ends: otherwise the copy would take over at the original's next restart.

Members of one cluster must not take each other for a copy. So none writes a mark before it has compared the last entries of all members with the log, and where those match, it observes only the files of its own id.

## Limits

A copy that starts while the original is down or cannot reach the archive is indistinguishable from a rollback, and abandons the history. The original then finds the copy's marks, logs an error, reports a gap and archives nothing.
Its entries remain in `abandoned-*` and in its logs.
