package io.blipdb.group;

/** The local data contradicts the cluster's. The node must stop, keep its data, and not serve it after a restart. */
public final class DivergenceException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public DivergenceException(String message) {
        super(message);
    }

    public static DivergenceException createForLostCommit(long seqno) {
        return new DivergenceException(("the entry that this member has committed at seqno %d is missing from the"
                        + " cluster's history, so disks were rolled back unnoticed")
                .formatted(seqno));
    }
}
