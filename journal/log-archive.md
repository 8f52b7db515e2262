# Archiving the log for point-in-time recovery

## Problem

A backup was the only way back from a mistaken `DELETE`, and lost every later commit. The group log has those commits, but it is
trimmed, and its entries carry no time.

## Options

None of the rejected options was built, so they have no numbers.

| Question | Option | Verdict |
|---|---|---|
| What to copy | Closed log segments | Rejected. An idle cluster closes none, and a segment can end in entries that are later truncated. |
| | Deliveries, through a queue | Rejected. A bounded queue turns a short stall of the archive into a gap, and a restart loses it. |
| | Committed entries, polled from the log | Chosen. The log is the queue, the commit path is unchanged, and a restart resumes at the archive's end. |
| Retention | Pin the log until it is archived | Rejected. A full archive would fill the data volume and stop writes. The backlog is [kept while the volume has room](bugs/archive-gets-gaps.md); then a gap is logged, and a restore across it fails. |
| Time | A timestamp in each entry | Rejected. It changes the log format and costs every commit, for a feature that is off by default. |
| | The time of archiving | Rejected. After a stall, old commits look new, and a restore would silently omit them. |
| | A read barrier every 100 ms, recorded with the clock before and after it | Chosen. Both bounds are provable, and missing marks show that the time is unknown. It costs 28 MB a day, by calculation. |
| Restore | A separate replayer | Rejected. It would duplicate deduplication and fragment assembly. |
| | Write the entries into the new node's log, then force a new cluster | Chosen. It is the state that `node recover` already handles. |

A restore requires a target. "As far as the archive goes" cannot tell a complete archive from one whose last file is lost.

The log is imported before the backup is copied, so a gap is reported before a copy of hundreds of gigabytes.

## Pruning

The archive was never pruned, and the advice to delete files by age could remove what a backup needs after a long stall.

| Option | Verdict |
|---|---|
| A retention time or size | Rejected. The node does not know which backups exist, so it could delete what the only one needs. |
| A command that names the oldest backup | Chosen. A file goes if its member's next file has a valid first record at or before the backup's resume position. |

Review found two ways to a silent gap. A node that started while the volume was not mounted took the archive for empty, and so did not report
what the log had discarded meanwhile. A file that was deleted while it was written still accepted writes and fsyncs. Both are errors now.
