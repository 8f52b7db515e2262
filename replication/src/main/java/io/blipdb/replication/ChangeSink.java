package io.blipdb.replication;

import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Derives output from the commits in their total order. Its state is stored with each flush and travels with full
 * copies, so output that depends on the commits alone is the same on every node. One thread calls it, and an exception
 * stops the node.
 */
public interface ChangeSink {
    /** The data of one snapshot. */
    interface Contents {
        void readKeyspace(int keyspaceId, BiConsumer<byte[], byte[]> entryConsumer);
    }

    /** What the sink has derived from one value in advance. */
    interface PreparedValue {
        /** Returns the heap that it retains, which may far exceed the size of the value. */
        int getSizeBytes();
    }

    /** Returns the catalog key that exists while the sink needs commits. Each write of it restarts the sink. */
    byte[] getSwitchKey();

    /**
     * Discards all output after {@code seqno}, and continues from there.
     *
     * @param state the result of {@link #captureState} at {@code seqno}; empty to begin anew
     */
    void startOutput(long seqno, Contents contents, byte[] state);

    /** Discards all output, because the switch key is absent. */
    void deleteOutput();

    /** Returns whether previous values of the keyspace are worth reading ahead. Other threads call it, as they call the next method. */
    boolean needsPreviousValues(int keyspaceId);

    /**
     * Does the part of the work on a small {@code value} that needs no order, or returns null. Several threads call it at
     * once, also during {@link #addCommit} of an earlier commit, but only after all earlier changes of the catalog.
     */
    @Nullable
    PreparedValue prepareValue(int keyspaceId, byte[] value);

    void addCommit(CommittedWrites writes);

    /** Reports that every commit up to {@code seqno} was added. It is called every few milliseconds. */
    void advanceTo(long seqno);

    /** Another thread later calls the result, which makes the output so far durable and returns the state. */
    Supplier<byte[]> captureState();
}
