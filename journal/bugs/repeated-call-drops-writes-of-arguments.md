# A repeated call lost the writes of its arguments

**Found by** an independent test (`repeated_call_drops_writes_of_arguments`). Three calls of `add_ticket(next_number())` succeeded, and all tickets had number 1.

**Cause.** A lock error undid the whole statement, including the function in the arguments. The stepwise repetition started after the arguments, with the values of the undone execution.

**Fix.** The checkpoint of the first segment is the request. Its repetition evaluates the arguments in a statement of their own. See [Repetition of calls](../repetition-of-calls.md).

**Test.** `repetitionEvaluatesTheArgumentsAgain` and `lockErrorOfTheArgumentsReachesTheClient` in `CallRepetitionTest`.
