# A followed program loses most of its SQL mode

**Found by** an independent test (`followed_program_loses_sql_mode`). After the switch, a procedure stored NULL for a division by zero that the source rejected.

**Cause.** The follower decoded only the eight modes that affect a table's definition, and a program kept those.

**Fix.** `SqlModeBits` decodes every bit, and `DefinitionSettings` decides by the kind of object: a program keeps all flags, and one that BlipDB lacks stops replication. A table or view loses the flags that can only reject a statement, since the source has accepted it.

**Test.** The scenarios about modes in `definition-corpus.txt` (`DefinitionTransferTest`).

**Cost.** A program under `SIMULTANEOUS_ASSIGNMENT`, `PAD_CHAR_TO_FULL_LENGTH` or `TIME_TRUNCATE_FRACTIONAL` stops replication, even if its body does not depend on the flag.
