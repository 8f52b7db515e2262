package io.blipdb.testkit.routing;

/** The worst faults of a simulation, which decide the errors that clients may see. */
enum Severity {
    /** No node or channel is lost. Only a transaction that writes or locks may fail, with error 1213. */
    BLIPS,
    /** The routers always reach a quorum. The only error is 1213. */
    MINORITY_FAILURES,
    /** Clients may also get error 1047, or lose their connection. */
    OUTAGES
}
