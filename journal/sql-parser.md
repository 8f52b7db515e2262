# SQL parser: recursive descent instead of Druid

## Problem

The design chose Druid behind a converter. The contract needs more than acceptance: no clause may be ignored silently,
1064 must differ from 1235, and column labels, defaults, checks and views need their source text.

## Comparison

MySQL 8.4.2 judged each statement with `PREPARE`: 1064 means invalid, anything else valid. The *manual* corpus is every
statement in MySQL's help tables plus the definitions of its `sys` views. The *mutated* corpus is 20,000 one-token
edits, less those that MySQL rejects for a function's arguments before it finishes parsing. Druid is 1.2.28, without a
converter.

| Corpus | Statements | Druid | Ours |
|---|---|---|---|
| Manual, valid | 1,201 | 87 syntax errors | 0 syntax errors (6 before fixes); 229 refused by name with 1235 |
| Our `valid.sql` (biased toward us) | 115 | 24 refused | 0 |
| Our `invalid.sql` (biased toward us) | 56 | 31 accepted | 0 |
| Mutated, invalid | 16,567 | 1,254 accepted | 97 accepted |
| Mutated, valid | 2,974 | 413 syntax errors | 34 syntax errors |

MySQL rejects all of those 34 too, with another code. In a sample of what we accept wrongly, most were a wrong argument
count, an unknown function or an unknown privilege, which we leave to the binder.

CPU time per statement in µs, range of three runs on a loaded 32-core AMD EPYC:

| | Point SELECT | UPDATE with 7 literals | INSERT with a 400-byte string |
|---|---|---|---|
| Druid | 1.8 to 2.5 | 1.5 to 2.4 | 1.6 to 2.6 |
| Our parser | 2.2 to 3.2 | 3.2 to 3.8 | 2.6 to 4.0 |
| Our shape pass | 0.4 to 0.8 | 1.0 to 1.8 | 1.4 to 2.2 |

Our parser is the slower one. It stays for its accuracy: a cached statement runs only the shape pass, which with Druid
would have needed a second lexer or a walk over its tree. Finding a string's end with `indexOf` instead of a loop took
the INSERT's shape pass from 2.2 to 3.8 µs down to the figure above.

## Which literals become parameters

The shape pass sees tokens, not a tree. A list of places where lifting is unsafe would turn each omission into a wrong
answer, as with `ORDER BY 1` or `ROUND(x, 2)`, so it lists the safe places. `GrammarTest` checks on 50,000 mutations
that substituting the literals back gives the tree of a plain parse. Hexadecimal and `_binary` literals were first left
in place; drivers send byte arrays that way, so every statement with a binary key missed the cache.
