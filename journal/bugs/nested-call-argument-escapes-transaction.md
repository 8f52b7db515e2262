# A function in the arguments of a nested call escaped its transaction

**Found by** an independent test (`nested_call_argument_escapes_transaction`). Its write outlasted a `ROLLBACK`, and its error 1205 skipped the handlers.

**Cause.** A nested `CALL` counted as using data only if it named a table itself.

**Fix.** Its plan records what the functions in its arguments do. That also fixes `call_of_function_starts_transaction`, since a function without tables no longer counts.

**Test.** `argumentOfANestedCallBelongsToTheTransactionOfThatCall` and `lockErrorInTheArgumentOfANestedCallReachesTheHandlerOfTheCaller` in `CallRepetitionTest`.
