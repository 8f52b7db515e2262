# Collations from MySQL's weights, and the migration of stored keys

## Problem

The Unicode collations came from ICU 79, whose root order is a later Unicode version with CLDR's changes. It equated 640 characters
that MySQL 8.4 separates under the default collation, and the derived `general_ci` 60, so `REPLACE` of `O’Brien` deleted `O'Brien`.
The first comparison had ranked only 575 characters. The keys are stored, and only a test's hash tied them to the ICU version.

## Weights

| Option | Assessment |
|---|---|
| More ICU tailoring rules | Not built. Hundreds of rules for each Unicode version, and keys would still depend on ICU. |
| Unicode's `allkeys.txt` | Not built. It lacks `general_ci`, and MySQL's own deviations would have to be found one by one. |
| Tables read with `WEIGHT_STRING` (chosen) | 432 to 9,258 runs of code points for each level, 2 to 45 KB compressed. |

Eight of Unicode's contractions were probed in four collations, and MySQL applies none, so a string's weights are those of its code
points. `CollationDifferentialTest` sorts every code point by MySQL's weights and compares all neighbors, then 10,000 random pairs of
strings for padding. It found no difference in the Unicode collations, and none in the `latin1`, `ascii` and `_bin` ones, which
therefore need no migration. Its only failures were its own: Connector/J decodes five `latin1` bytes as U+FFFD.

Probing found three more differences:

- `LIKE` matches an ideograph or Hangul syllable only with itself, even where `=` equates it with another character.
- `UPPER` and `LOWER` follow the collation's Unicode version (706, 1,037 or 1,321 characters have an upper case). They came from the
  JDK, so a functional index depended on its version. They are tables now.
- `LOCATE` compares the target with equally many bytes: it finds `ss` in `ß`, but not `e` in `é`.

## Key encoding

Two bytes for each weight, as in MySQL, would double the keys of ASCII text. The code is built from the table instead: one byte for
the weight of an ASCII character, two for other scripts and three for each of an ideograph's two weights.

CPU nanoseconds for a key of the default collation, three alternating runs of a million in a plain loop, on a shared machine at load 50:

| Text | ICU | Bytes | Tables | Bytes |
|---|---|---|---|---|
| Email address | 213, 204, 204 | 26 | 150, 147, 139 | 25 |
| UUID | 129, 128, 184 | 40 | 132, 132, 171 | 36 |
| `Zoë Müller 123` | 324, 228, 212 | 13 | 208, 149, 140 | 13 |
| Japanese | 657, 658, 503 | 27 | 331, 219, 288 | 42 |

Loading ICU and the tables took 473 ms, once (one run).

## Migration

Only the last option was built.

| Option | Assessment |
|---|---|
| New comparisons at once, old indexes until rebuilt | The old index is neither a superset nor in order, so queries would scan or be wrong. Old and new nodes would disagree. |
| One switch for the whole cluster | It needs room for all copies at once, and one pair of duplicates blocks every table. |
| Keep ICU's bytes for ASCII, and rewrite only other rows | It saves the copy of most indexes, but needs a second kind of change that verifies and falls back. |
| A version for each table | Its columns compare as its keys do, at all times. The existing online change rebuilds it. |

The version is a field of the table's definition, which release 0.1.0 ignores, and collations keep their stored names.

- **Foreign keys.** With a migrated parent and an old child index, deleting `O’Brien` would cascade to the children of `O'Brien`. The
  other way round it would leave orphans. Tables that a foreign key on text links are therefore published in one transaction.
- **Conflicts.** Dropping contractions makes `и` equal to `и` with a combining breve, so keys can merge as well as split. Choosing a
  survivor would lose a row, so the group stays at version 1 and reports the row.
- **Joins across versions.** An exact answer needs a full scan of the old table for as long as the other's copy takes. The old index
  serves equalities instead, with the condition checked again, which misses only pairs that release 0.1.0 also missed.
- **Generated columns.** An `ALTER TABLE` computes all of them again in its session's time zone. A migration has no session, so it
  computes only those that depend on text.
- **Disk.** A copy that ran until error 1114 would also fail clients' writes, so it starts only with 1.5 times its size free.

ICU remains a dependency for as long as backups of 0.1.0 have to open, and a node refuses to start with another major version.

## A rolling upgrade

Three nodes of 0.1.0 with 400,000 rows under a text primary key, a unique `general_ci` index, a functional index and a child table.
Eight clients looked rows up by other spellings and inserted children throughout. The nodes were upgraded in turn, and a table was
created on a new node and written on an old one. During the copy, its node was killed, and later all three.

The copy took 133 s at load 25 or more, with the pacer yielding. Of 61,300 acknowledged transactions none was lost, no lookup was wrong, the
only errors were those of stopped nodes, and `CHECK TABLE` and `verify` passed. A table with a pair of merging keys stayed whole. A backup
of the same data, restored on one idle node, was migrated in 8 s. One run each.
