package io.blipdb.sql.ddl.online;

/** The measurements from which a {@link BatchPacer} tells how busy the cluster is. No method waits. */
public interface LoadProbe {
    /** Returns the number of statements that clients have sent to this node. */
    long getStatementCount();

    /** Returns the number of write transactions, from all nodes, that this node has certified. */
    long getWritesetCount();

    /** Returns the seqno of this node's latest snapshot. */
    long getAppliedSeqno();

    /** Returns the lowest seqno that a reachable member of the view is known to have applied. */
    long getSlowestAppliedSeqno();

    /** Returns the busy fraction of this machine's processors since the previous call, or a negative number. */
    double measureCpuLoad();
}
