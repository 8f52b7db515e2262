package io.blipdb.testkit.interleaving;

/** Where the clients connect, and how far a step has progressed when the next one starts. */
enum Placement {
    /** A step starts when the previous one has ended or is blocked. */
    ONE_NODE,
    /** The same, with a node for each client. */
    SEPARATE_NODES,
    /** A step starts together with the other clients' previous steps, so that lock requests and commits cross. */
    CONCURRENT_STEPS,
    /** A node applies the others' commits only after its own client's next step has started on the stale state. */
    LAGGING_NODES;

    int getNodeId(int clientIndex) {
        return this == ONE_NODE ? 1 : clientIndex;
    }
}
