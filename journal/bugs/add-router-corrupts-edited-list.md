# Adding a router corrupts an edited list

**Found by** an independent test of the operator's tools.

**Symptom.** After `routers.toml` was saved without a final newline, `config add-router` succeeds. `certificate reissue` then fails with a syntax error that names the line.

**Cause.** `RouterConfigGenerator.generateRouter` appends `[[router]]` to the file's last line.

**Fix.** The appended table starts with a newline.

**Test.** `RouterOperationsTest.routerIsAddedToAListWithoutAFinalNewline`.

**Cost.** None is known. Speed was not measured separately; see [the cost of all fixes](../cost-of-fixes.md).
