# Adding a router corrupts an edited list (open)

**Found by** an independent test of the operator's tools.

**Symptom.** After `routers.toml` was saved without a final newline, `config add-router` succeeds. `certificate reissue` then fails with a syntax error that names the line.

**Cause.** `RouterConfigGenerator.generateRouter` appends `[[router]]` to the file's last line.

**Open.** No fix was tried.

**Test.** `OperatorKnownIssuesTest.routerIsAddedToAListWithoutAFinalNewline`.
