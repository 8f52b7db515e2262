# Four finds in the evaluation budgets

**Found by** an independent test of [the budgets](../evaluation-budgets.md). The first three were left over, and the last was a regression.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `added_generated_columns_exhaust_heap_of_all_nodes` | A schema change did not charge the row into which 300 generated columns copied one value. | The computed values of a row are charged together. | `StatementCostTest.copiesOfALargeValueAreCharged` |
| `repeated_parameter_in_list_exhausts_heap` | `EXECUTE ... USING` passed one 5 MB variable 300 times. The allocation that ended the node was not traced. | The repetitions may have 64 MiB, like a request, or an eighth of the statements' memory; then 1038. | `repetitionsOfALargeVariableAreLimited` |
| `nested_character_class_blocks_event_loops` | In Java, each `[X&&]` doubles the time of one character's test, during which nothing is read. | More than 12 intersections are 3699. | `PatternProbesTest.nestedIntersectionsAreLimited` |
| `anchored_alternatives_get_regexp_timeout` | The limit on probes ignored the pattern's length. | It allows each probe once at each position. | `manyAnchoredAlternativesSearchALongText` |

The probes still deepen the matcher's recursion, so a repeated group such as `^([ab]?c?)*$` gets 3699 on a shorter text than in 0.4.0; the test saw it at 2,000 characters.

A further test (`split_intersection_blocks_event_loops`) evaded the limit on intersections with an empty quotation, `&\Q\E&`, which Java removes before it parses. The count now allows for that, and is taken after the translation, which removes comments.
That case of `PatternProbesTest.nestedIntersectionsAreLimited` failed before.
