# A followed view names a repeated label as MySQL does

**Found by** a review of the fixes of views, and confirmed by an independent test.

**Symptom.** For the view `SELECT *, 'id' FROM seat`, MariaDB names the last column `My_exp_id`, and its follower `Name_exp_id`. A view that selects `My_exp_id` stops the follower.

**Cause.** `DefinitionTranslator.translateRepeatedLabels` sees only the statement's text, so it does not know the columns of a wildcard.

**Fix.** `ViewNormalizer`, which expands wildcards, uses MariaDB's prefix for a followed view.

**Cost.** None.

**Tests.** `MariaDbFollowerTest.labelThatRepeatsAColumnOfAWildcardIsFollowed`.
