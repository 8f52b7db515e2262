package io.blipdb.replication.upgrade;

/** From the weakest to the strongest. */
enum LockMode {
    REFERENCE,
    SHARED,
    INCREMENT,
    EXCLUSIVE,
    PARENT;

    boolean isCompatibleWith(LockMode other) {
        return this != PARENT
                && other != PARENT
                && (this == REFERENCE || other == REFERENCE || (this == other && this != EXCLUSIVE));
    }

    boolean includes(LockMode other) {
        return this == other || this == PARENT || other == REFERENCE || (this == EXCLUSIVE && other != PARENT);
    }
}
