# After `SET NAMES utf8`, bytes stored in a BLOB became `?`

**Found by** an independent test of the router. Under `ascii` every other character was lost, and under `SET CHARACTER SET latin1` a `_binary` literal was encoded twice.

**Cause:** a request was decoded to text, and a literal encoded again in the connection's character set.

**Fix:** the conversion of text to bytes no longer replaces characters under `utf8mb3` and `ascii`, which gives back what the client sent. A string after an introducer stands for the client's bytes, so `ClientText` makes it hexadecimal
wherever the connection's character set would change it. Binding the introducer differently was rejected, because it would change the meaning of stored views. Parameters are converted by their derived type.

**Same mistake elsewhere:** the literal default of a binary column was always UTF-8. It now has the connection's bytes, like a MySQL replica's. An independent test of the fix found that a default with an introducer still was. It also found a cost, which is [fixed](introducer-changes-column-name.md):
an unnamed column of a rewritten literal was named after the hexadecimal form.

**Test:** `ClientCharacterSetTest`. Its twelve literals were also run on MySQL 8.4.

**Cost:** a statement with other than ASCII is scanned once or twice more unless the connection uses `utf8mb4`. Not measured.
