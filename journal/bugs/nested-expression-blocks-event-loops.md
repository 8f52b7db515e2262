# Nested expressions took exponential time on an event loop

**Found by** an independent test, `nested_expression_blocks_event_loops`.

**Symptom.** 50 levels of row comparisons, virtual columns or select aliases never ended, and ignored timeouts.

**Cause.** Each form visited a shared operand twice for each level, and only rows and large results counted as work.

**Fix.** Every evaluation of an operator counts, and so does every step of planning (`StepCounter`). A row comparison evaluates each element once, and the search for a dependency on the time zone visits each column once. A chain of aliases, or of virtual columns over a `TIMESTAMP`, is still exponential, but leaves the event loop and can be interrupted.

**Test.** `StatementCostTest.sharedOperandsAreVisitedOnce`, `timeoutEndsAStatementWithoutAChange` and `everyOperationEndsWhenItIsNestedInAQueryOrAGeneratedColumn`.

**Cost.** A counter increment for each operator, and a type test for each column read.
