# A user name could stop the readers of the audit log

A failed login's user name is cut at 256 UTF-16 units, and a statement at 16,384. A cut within a surrogate pair was written as `\uD83D`, at which jq 1.6 ends with a parse error
and skips the rest of its input. No password was needed for that. The bytes of a `_binary` literal that are not UTF-8 gave unpaired low surrogates.

The tests read the files with Jackson, which accepts both. `AuditLog` now replaces each unpaired surrogate of any field with U+FFFD. Test: `SessionAuditTest.truncatedOrBinaryTextHasNoUnpairedSurrogate`.
