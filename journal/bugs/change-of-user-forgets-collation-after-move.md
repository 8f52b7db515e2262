# `COM_CHANGE_USER` without a collation changed the character set after a move

**Found by** reading the code, and seen by an independent test (`change_of_user_forgets_collation_after_move`). A `latin1` session became `utf8mb4`, but only if it had moved.

**Cause.** Such a request keeps the collation of the login, which was not among the settings that a router stores.

**Fix.** The settings end with that collation. A node of release 0.4.0 ignores the field, and a session that comes from one has the default as before.

**Test.** `RouterFailoverTest.changeOfUserWithoutACollationKeepsThatOfTheLoginAfterAMove`.
