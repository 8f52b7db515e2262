# Reports that no test reproduces

The README's known issues each have a test. These reports have none, because an attempt to reproduce them failed or because they are a matter of latency.

| Report | What was tried |
|---|---|
| `JSON_TYPE` of a TIMESTAMP was `DATETIME` in one [differential seed](differential-testing.md) | Columns of two precisions through `CAST`, `JSON_ARRAY`, `JSON_OBJECT`, `JSON_ARRAYAGG`, `COALESCE`, `IF`, `MAX` and a subquery all equal MySQL 8.4. |
