# Password guesses locked an account out of a restarted node

**Found by** a review of the project's own records.

**Symptom.** While four guesses were pending, every login of an account whose password the node had not yet cached got 1040, also with the right password.

**Cause.** The limit of four protected other accounts from a queue of slow key derivations, but refused whoever came fifth.

**Fix.** No attempt is refused. Each pair of client address and account has its own queue, and the queues take turns, so guesses delay another address or account by one derivation for each guessing pair.
A connection that closes withdraws its attempt, so `max_connections` bounds the queues. The first right password ends all waits for that account.

**Limit.** A guesser with the same address as the client, such as behind one HAProxy, shares its queue and delays it by one derivation for each open connection. The two cannot be told apart before the derivation.

**Test.** `PasswordGuessTest` failed before the fix. `DigestCacheTest` fixes the order of the queues.

**Cost.** Not measured. Derivation still has one thread.
