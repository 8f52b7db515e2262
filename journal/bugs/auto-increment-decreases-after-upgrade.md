# AUTO_INCREMENT ids decrease after an upgrade from 0.1.0

**Found by** an independent test of upgrades. At cluster version 1, two upgraded nodes committed ids up to 200. After the upgrade one of them generated 61, and then a deleted explicit id.

**Cause.** At version 1 commits record no highest value, and a node kept the values that it had reserved then.

**Fix.** A sequence uses another owner token from version 3 on, so its earlier share is no longer its own. The next reservation starts at the table's counter, which is above every earlier id.

**Test.** `AutoIncrementTest.idsAfterTheUpgradeAreAboveAllThatWereCommittedBeforeIt` failed before.

**Cost.** One gap and one reservation for each table and node, once.
