package io.blipdb.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import io.blipdb.group.GroupConfig;
import io.blipdb.group.LearnerIdentity;
import io.blipdb.group.transport.LearnerLinks;
import io.blipdb.group.transport.LearnerLinks.Downlink;
import io.blipdb.group.transport.PeerAddress;
import io.blipdb.group.transport.TrafficClass;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The connections between one process and the sources that it dials, or the learners that dial it. */
public final class SimulatedLearnerLinks implements LearnerLinks {
    private final GroupConfig config;
    private final SimulationContext context;
    private final Executor coreThread;
    private final Set<Integer> sourceIds = new HashSet<>();
    private @Nullable Listener listener;

    SimulatedLearnerLinks(GroupConfig config, SimulationContext context, Executor coreThread) {
        this.config = config;
        this.context = context;
        this.coreThread = coreThread;
    }

    void startReceiving(Listener newListener) {
        listener = newListener;
        context.learnerLinksByNodeId().put(config.localId(), this);
    }

    @Override
    public void setSources(List<PeerAddress> sources) {
        sourceIds.clear();
        sources.forEach(source -> sourceIds.add(source.memberId()));
    }

    @Override
    public void sendToSource(int nodeId, byte[] frame) {
        if (sourceIds.contains(nodeId)) {
            sendFrame(
                    config.localId(),
                    nodeId,
                    frame,
                    source -> requireNonNull(source.listener)
                            .onLearnerFrame(new AcceptedLink(this, nodeId), ByteBuffer.wrap(frame)));
        }
    }

    @Override
    public boolean isWritable(int nodeId) {
        return context.network().getLink(config.localId(), nodeId).isWritable();
    }

    private void sendFrame(int senderId, int receiverId, byte[] frame, Consumer<SimulatedLearnerLinks> delivery) {
        context.network().getLink(senderId, receiverId).sendPacket(TrafficClass.BULK, frame.length, () -> {
            SimulatedLearnerLinks receiver = context.learnerLinksByNodeId().get(receiverId);
            if (receiver != null) {
                receiver.coreThread.execute(() -> delivery.accept(receiver));
            }
        });
    }

    /** Its frames also reach a later process of the learner, which is harsher than TCP. */
    private record AcceptedLink(SimulatedLearnerLinks dialer, int sourceId) implements Downlink {
        @Override
        public LearnerIdentity getIdentity() {
            return requireNonNull(dialer.config.learner()).identity();
        }

        @Override
        public void sendFrame(byte[] frame) {
            dialer.sendFrame(sourceId, dialer.config.localId(), frame, learner -> {
                if (requireNonNull(learner.config.learner()).identity().equals(getIdentity())) {
                    requireNonNull(learner.listener).onSourceFrame(sourceId, ByteBuffer.wrap(frame));
                }
            });
        }

        @Override
        public boolean isWritable() {
            return dialer.context
                    .network()
                    .getLink(sourceId, dialer.config.localId())
                    .isWritable();
        }
    }
}
