# LOAD DATA substitutes other values for invalid fields

**Found by** the developers of related fixes, and reproduced by an independent test. Still open.

**Symptom.** `LOAD DATA` stores the first member for a missing `NOT NULL` `ENUM` field, where MySQL stores `''`, and other values for the times `1e3`, `:10` and `99999999999`.

**Cause.** Not analyzed. The times become `00:00:01`, `00:00:00` and `838:59:59`, and in MySQL `00:00:00`, `00:10:00` and `00:00:00`.

**Test.** The cases of `load_data_substitutes_other_values` in `SessionKnownIssuesTest`, which are expected to fail.
