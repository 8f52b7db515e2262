# Bounding the time and memory of every evaluation

**Problem.** Work was counted for each row and large result, and memory after a value existed. Seven short statements ended or blocked a node,
each through another function, and planning had no check at all. Patching those seven would have left the kind.

| Option | Outcome |
|---|---|
| Interrupt the thread | Java cannot stop a computation, and an event loop must be left before any timeout. |
| Estimate the cost of an expression when it is bound | A shared operand is listed once but evaluated twice, so the estimate misses the exponential cases. |
| Count in `Derivation`, through which nearly all operators are built, and count large values where they are read | **Chosen.** Any linear operation is covered without knowing it. Only loops that are worse than linear report by themselves. |
| Charge every large intermediate result | A chain of conversions would be charged many times, and refuse statements that fit. Rows and keys charge their elements instead, except one. |
| Pass a context through the parser and planner | Hundreds of signatures. **Chosen instead:** a scoped `StepCounter`, called from the few primitives that all their loops use. |
| Replace the regular expression engine | It changes which patterns match. **Chosen instead:** empty lookaheads, which make Java's matcher call back. |

The planner has handlers that replace a failed binding by a fallback, and plans are shared. An interruption therefore passes through them as another exception type.

**Search for missed sites.** Two throwaway programs ran after the general mechanism was in place.
One gave each function 23 kinds of arguments of 200,000 characters, and measured the time and allocation between two reports. It found `IS_IPV4`, at 180 s, and the expansion of formats and collation keys.
The other ran about 190 huge or nested statements with a timeout of 0.5 s, and sampled the stack of those still running after 1.5 s. It found ten, in the names of checks and indexes,
temporary tables, the lookup of select items, `ROLLUP`, small sorts of large keys and `SHOW ... LIKE`. The huge common table expressions already ended in time.
Reduced forms of both are `ExpressionCostTest` and `StatementCostTest`.

**Wrong guesses.** Decimal conversions of long digit strings were expected to be quadratic, and are not. `(a?){1000}` was expected to loop like `(){1000}`, but Java ends such a loop at its first empty match.

**Cost.** Queries over 100,000 rows in memory, on three cores of a busy machine: the 11th fastest of 60 executions, in each of three alternating runs.

| Query | 0.4.0, ms | With the counts, ms |
|---|---|---|
| `SUM(a * 2 + b)` with two conditions | 19.3, 16.6, 15.9 | 19.7, 17.4, 20.1 |
| `REGEXP '(1\|2)+3$'` | 53.1, 51.8, 50.7 | 55.4, 54.6, 60.3 |
| `SUM(j->>'$.a')` | 63.3, 65.9, 53.7 | 65.7, 70.5, 67.1 |
| `ORDER BY` a string | 147.2, 123.2, 125.3 | 120.5, 126.8, 112.7 |

**Limit.** One linear operation on one value, of at most 64 MiB, is not interrupted.
