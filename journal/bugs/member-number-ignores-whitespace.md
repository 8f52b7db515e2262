# The number of an ENUM or SET member ignores trailing whitespace

**Found by** an independent test of the fixes of queries.

**Symptom.** An `ENUM` stores its first member for `'1\r'`, and a `SET` for `'1 '`. A `SET` takes `' '` as empty. MySQL gives 1265. Release 0.2.0 has the bug.

**Cause.** `StringAssignment.readMemberNumber` strips all whitespace, and `toSetMembers` trims spaces before it splits the text.

**Fix.** As in MySQL, a number is leading whitespace, one optional sign and digits, in up to 5 characters for an `ENUM` and 21 for a `SET`. Only an `ENUM` drops trailing spaces before that.
A binary column drops none, and a space before a comma is significant. [Earlier stored expressions](cast-pads-conditional-branch.md) keep their results.

**Tests.** `ConversionComparisonTest.whitespaceInAMemberIsReadAsInMySql`. All of 2,870 generated cases now equal MySQL 8.4, of which 1,292 differed.

**Cost.** Such text, which release 0.2.0 accepted, is now error 1265.
