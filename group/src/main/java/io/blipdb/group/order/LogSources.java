package io.blipdb.group.order;

import java.util.List;

/** The nodes from which the local log is filled, as a {@link FullCopyCoordinator} needs them. */
public interface LogSources {
    /** Returns whether all reachable ones have discarded the next entry. */
    boolean isBeyondRetention();

    /** Returns the reachable ones that have applied more than {@code seqno}, best first. */
    List<Integer> listDonorIds(long seqno);

    void onFullCopyInstalled();
}
