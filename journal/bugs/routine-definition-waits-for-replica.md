# Creating a routine waits for a paused replica

**Found by** an independent test (`routine_definition_waits_for_replica`).

**Cause.** Any change of a routine's or an account's catalog key made the statement wait for all nodes.

**Fix.** A creation that replaces nothing does not wait. It takes no privilege away, and a node that lacks the routine or the creator's grant plans again after a read barrier.

**Test.** `CurrentPrivilegesTest.newRoutineWaitsForNoNodeAndIsUsableOnEach`. Its neighbour shows that dropping and replacing still wait.
