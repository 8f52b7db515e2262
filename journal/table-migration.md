# One migration in place of old semantics

## Problem

Tables of 0.1.0 were served under ICU's collations, and generated columns and all checks under the conversions of 0.2.0, through three scoped values. That spread over 44 files and caused one loss, three wrong answers and two errors,
some of them in new tables. Each release that corrects a conversion would have added another set of rules.

## Options

| Option | Why not, or what was kept |
|---|---|
| Keep old rules per column | It is the cause of the six bugs. |
| Recompute everything at the upgrade | It changes stored values and foreign keys silently, which [was a bug](bugs/stored-upper-value-is-outdated.md), and copies 400 GB. |
| Refuse each table until it is scanned | A table with `CHECK (quantity > 0)` would be down for the length of a scan. |
| Trust a list of expressions, and scan nothing | A mistake in the list would never be found. The list remains, but only decides availability during the scan. |
| Keep ICU to maintain old keys under writes | 15 MB and a second comparator, for data that needs a full stop anyway. A unique key would still be enforced by the old rules. |
| A repair session that may write a failed table | It needs the old keys too. `ALTER TABLE` can drop or rebuild a key from the rows alone, so it is the repair. |
| **Restrict only what could be wrong** | Chosen. |

## Design

Each table records the oldest rules that may have computed one of its values (`RulesVersion`). Only a finished verification raises it.

- A query needs no stored key or virtual value to be right: it can scan and compute. It must not infer uniqueness from a key of other rules either.
- A write is wrong only if a unique or foreign key compares a new value with an old one. Only those writes wait. A check cannot make an answer wrong, since no plan relies on one.
- Rebuilding keys and verifying are separate schema changes. A child is verified once its parent has current keys, so cycles need no groups of tables. Without the old comparator an orphan of old cannot be told from a new one, so both are reported.
- The verification evaluates leniently, with and without the zero-date modes, because `INSERT IGNORE` stores values that strict evaluation refuses.
- A virtual value is derived data, so a difference leads to a copy, with a warning. A stored one waits for `ALTER TABLE ... FORCE`.
- A difference is recorded in `RulesVersion`, and not in the failure. Any `ALTER TABLE` clears the failure, which would have made a known wrong index trusted again.

The cost: between the upgrade and the scan of its row, an ordinary expression of a malformed value still has its old stored result.

One run on three nodes that shared three cores, with 131,072 rows of 0.3.0 and three clients that updated them: the node that ran the scan was killed at row 21,000, another continued from there, and
the surviving nodes' clients got no error. All 1,821 acknowledged updates were present. The speed of a scan was not measured.

## Wrong guesses

- The table copier computed a row's old primary key from the row. With keys of 0.1.0 that gives another key, under which a second row could have counted as copied. It now takes the key from the cursor.
- The start and end of a verification were first written like any schema change. That replayed the table's open transactions, and gave 1213 to those that cannot be replayed. They are now written without a conflict.
  So a writer may not know of the scan, and every update of a primary key checks the unverified values of its row.
- `JSON_VALUE ... RETURNING DATETIME` of `2027-01-02T03:04:05` was reported as a regression to NULL. MySQL 8.4 gives NULL too, so the migration reports the stored values of 0.1.0. But `RETURNING DATE` was a regression, and is fixed.
- An invalid binary literal was expected to fail when it is bound. It fails for each row, so a virtual column falls back on its stored value there too.
