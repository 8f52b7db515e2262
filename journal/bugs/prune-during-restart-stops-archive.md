# A member that started during `prune-archive` archived nothing

**Symptom.** It logged that another cluster writes to its archive, until its next start. Found by an independent test; no release had it.

**Cause.** The check for [a running clone](clone-corrupts-archive-of-original.md) took any difference between two listings for a write, including a deletion.

**Fix.** Only a new file or a changed size counts.

**Test.** `HistoryVerifierTest.pruningIsNotTakenForAnotherWriter` failed before, with a directory and with an object store.
