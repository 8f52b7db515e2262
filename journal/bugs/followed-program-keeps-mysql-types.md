# `CHARSET utf8mb4` and `JSON` in a program of MariaDB get MySQL's meaning

**Found by** an independent test (`followed_program_keeps_mysql_types`). Comparing a parameter with a column of the same declaration failed with 1267, and a JSON parameter was normalized.

**Cause.** The translation skipped programs and views.

**Fix.** It now covers parameters, results, variables, `JSON_TABLE`, tables that the body creates, and conversions. A `COLLATE` after a conversion would be explicit and override a column's collation, so the parser accepts MariaDB's `CAST(x AS CHAR CHARSET c COLLATE n)`, which is implicit. A rewritten select item keeps its label as an alias.

**Test.** The scenarios from "declared types of a routine" on in `definition-corpus.txt` (`DefinitionTransferTest`).
