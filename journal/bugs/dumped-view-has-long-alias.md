# A dumped view can have an alias that MySQL refuses

**Found by** an independent test of the fixes of views.

**Symptom.** A view selects `*` from a derived table whose item has over 64 characters, names the view's database and has no alias. MySQL refuses its `SHOW CREATE VIEW` text with 1166,
as it does its own text for that view. BlipDB loads it.

**Cause.** [Removing the database's name](dumped-view-names-source-database.md) changes the label, so `QueryRewriter` keeps the referenced one as an alias. That fix stays, because a restored view read the wrong database without it.

**Fix.** `QueryRewriter.replaceInvalidLabels` gives the item a short alias, in new views and in the dumps of older ones.

**Test.** `NameResolutionComparisonTest.mySqlAcceptsTheDumpOfAViewWithALongQualifiedItem`.

**Cost.** `SHOW CREATE VIEW` shows the alias. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
