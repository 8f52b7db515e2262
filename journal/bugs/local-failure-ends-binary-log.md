# A node's own failure could end its binary log

**Found by** an independent review. No run has shown it.

**Symptom.** One node's log would have ended with 1236, and a full copy would have passed that state on.

**Cause.** `OpenLog` took every exception, except one of a store read, for a property of the data.

**Fix.** Only an `EncodingException` ends the log, and only code that depends on the data alone produces one. Any other failure stops the node, which then writes the commit again.

**Test.** `OpenLogTest`.
