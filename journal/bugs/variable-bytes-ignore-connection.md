# EXECUTE stored the bytes of a variable in its own character set

**Found by** an independent test of the derived parameter types, whose change had caused it.

**Symptom.** A latin1 variable with `é` stored E9 in a BLOB, where MySQL stores C3A9.

**Cause.** MySQL first converts the variable to the connection's character set.

**Fix.** So does `PreparedStatement`.

**Test.** `PreparedParameterTest.variableHasTheBytesOfTheConnectionCharacterSet`.

**Cost.** Not measured.
