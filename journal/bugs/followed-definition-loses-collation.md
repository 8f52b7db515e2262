# A followed view or program loses its connection collation

**Found by** an independent test (`followed_definition_loses_collation`). A view had other rows, and a trigger failed every write with 1267.

**Cause.** The applier's session kept its default character set and collation.

**Fix.** The session gets the event's `DefinitionSettings`, and an unknown collation stops replication. The corpus then showed three more differences, which `EncodingTranslator` spells out. Both servers store a view's `CAST(x AS CHAR)` with the character set alone, so it does not have the connection's collation. BlipDB reads a literal of a binary connection as text. And it binds a column's expression in `utf8mb4`, whatever the connection uses.

**Test.** The scenarios about collations and clients in `definition-corpus.txt` (`DefinitionTransferTest`).
