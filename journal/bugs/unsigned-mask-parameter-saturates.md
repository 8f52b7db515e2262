# A parameter with bit 63 was clamped in a bitwise operation

**Found by** an independent test of the derived parameter types, whose change had caused it.

**Symptom.** `permissions & ?` with 2^63 was true for any other bit, and `SET permissions = permissions | ?` gave 1292.

**Cause.** The value became a DECIMAL, which bitwise operators clamp to the signed range.

**Fix.** Beside an unsigned integer it is a BIGINT UNSIGNED. Beside a signed one MySQL clamps it too.

**Test.** `PreparedParameterTest.unsignedMaskKeepsItsHighestBit`.

**Cost.** Not measured.
