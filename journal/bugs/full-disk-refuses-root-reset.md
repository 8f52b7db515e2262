# A full disk refuses the reset of root's password

**Found by** an independent test of the operator's tools. Release 0.2.0 has it too.

**Symptom.** Without disk headroom, `node reset-root-password` fails with "The table is full". An operator who has lost the password cannot log in as root to delete data.

**Cause.** The reset makes the stored catalog grow, and `CatalogEditor.checkGrowth` requires headroom for every such edit.

**Fix.** The reset does not count as growth. It stores one account of a fixed size.

**Test.** `FullVolumeTest.rootPasswordIsResetOnAFullVolume`.

**Cost.** One account record can be written to a full volume. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
