# The number of an ENUM or SET member ignores trailing whitespace

**Found by** an independent test of the fixes of queries. **Open.** No fix was tried.

**Symptom.** An `ENUM` stores its first member for `'1\r'`, and a `SET` for `'1 '`. A `SET` takes `' '` as empty. MySQL gives 1265. Release 0.2.0 has the bug.

**Cause.** `StringAssignment.readMemberNumber` strips all whitespace, and `toSetMembers` trims spaces before it splits the text.

**Tests.** `SqlKnownIssuesTest.memberNumberWithTrailingWhitespaceIsRefused`.
