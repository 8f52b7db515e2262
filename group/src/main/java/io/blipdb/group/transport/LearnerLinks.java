package io.blipdb.group.transport;

import io.blipdb.group.LearnerIdentity;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The connections that a learner dials, each to one member or other learner. They are direct, and share nothing with the
 * members' {@link Transport}. Frames may be lost. No call blocks or calls the listener.
 */
public interface LearnerLinks {
    /** For a host that runs only members. */
    LearnerLinks NONE = new LearnerLinks() {
        @Override
        public void setSources(List<PeerAddress> sources) {}

        @Override
        public void sendToSource(int nodeId, byte[] frame) {}

        @Override
        public boolean isWritable(int nodeId) {
            return false;
        }
    };

    /** Sets how many TCP connections share the frames of each source, before the first {@link #setSources}. */
    default void setStripeCount(int count) {}

    /** Sets the nodes to stay connected to. */
    void setSources(List<PeerAddress> sources);

    /** Sets the nodes, besides the peers of the transport, with which this one may exchange the chunks of a full copy. */
    default void setTransferPeers(List<PeerAddress> peers) {}

    void sendToSource(int nodeId, byte[] frame);

    boolean isWritable(int nodeId);

    /** A connection that a learner has dialed. */
    interface Downlink {
        /** Returns what the learner's certificate states. */
        LearnerIdentity getIdentity();

        void sendFrame(byte[] frame);

        boolean isWritable();
    }

    /** Receives frames, which are valid only during the call, on the thread that hosts the protocol. */
    interface Listener {
        void onSourceFrame(int nodeId, ByteBuffer frame);

        void onLearnerFrame(Downlink link, ByteBuffer frame);
    }
}
