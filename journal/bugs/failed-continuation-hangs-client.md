# An internal error after a wait left its request without an end

**Found by** an independent review. No run has shown it.

**Symptom.** The client would have waited for ever, with its locks.

**Cause.** Only the start of a request ran within `Connection.runGuarded`. The event loop merely logged the exception of a later step.

**Fix.** `Client.runOnEventLoop` and `Client.guardTask` close the connection. Wrapping the executor of `getEventLoop` was rejected: barriers and completions are batched by its identity.

**Test.** `ChannelEndpointTest.failedContinuationClosesItsConnection`.
