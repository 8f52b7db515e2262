package io.blipdb.testkit.simulation;

import io.blipdb.group.Group;
import io.blipdb.group.Member;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.Frame;
import io.blipdb.group.format.FrameDecoder;
import io.blipdb.group.format.FrameEncoder;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Role;
import io.blipdb.group.format.Status;
import io.blipdb.group.transport.TransportListener;
import io.blipdb.testkit.simulation.cluster.Variant;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes every peer look like a member of an earlier release, which holds the cluster at that release's version. */
final class EarlierRelease implements Variant {
    private VersionRange versions;
    private Message.@Nullable Reconfiguration request;

    EarlierRelease(int clusterVersion) {
        versions = new VersionRange(VersionRange.VERSION_1, clusterVersion);
    }

    void upgradeAllMembers() {
        versions = VersionRange.SUPPORTED;
        request = null;
    }

    /** Requests {@code members} as that release does, without any limit. Earlier requests must be committed. */
    void requestMembers(List<Member> members) {
        request = new Message.Reconfiguration(request == null ? 0 : request.baseVersion() + 1, members, false);
    }

    @Override
    public Group decorateGroup(Group group) {
        return new ServingGroup(group);
    }

    @Override
    public TransportListener decorateListener(TransportListener listener) {
        return new TransportListener() {
            @Override
            public void onFrame(int senderId, ByteBuffer buffer) {
                Frame frame = FrameDecoder.decode(buffer.duplicate());
                if (!(frame.message() instanceof Message.Heartbeat heartbeat)) {
                    listener.onFrame(senderId, buffer);
                    return;
                }
                listener.onFrame(senderId, replaceMessage(frame, replaceVersions(heartbeat)));
                if (request != null && heartbeat.status().role() != Role.STARTING) {
                    listener.onFrame(senderId, replaceMessage(frame, request));
                }
            }

            @Override
            public void onPathChanged(int memberId) {
                listener.onPathChanged(memberId);
            }
        };
    }

    private static ByteBuffer replaceMessage(Frame frame, Message message) {
        return ByteBuffer.wrap(
                FrameEncoder.encode(new Frame(frame.clusterId(), frame.incarnation(), frame.confirmed(), message)));
    }

    private Message.Heartbeat replaceVersions(Message.Heartbeat heartbeat) {
        Status status = heartbeat.status();
        return new Message.Heartbeat(
                heartbeat.processId(),
                heartbeat.sequenceNumber(),
                heartbeat.timestamp(),
                new Status(
                        status.role(),
                        status.fitness(),
                        status.suspecting(),
                        status.acceptingStream(),
                        status.promisedEpoch(),
                        status.durablePromisedEpoch(),
                        status.firstSeqno(),
                        status.last(),
                        status.acknowledged(),
                        status.committed(),
                        status.appliedSeqno(),
                        status.sessionId(),
                        status.unreachableMask(),
                        versions),
                heartbeat.echo(),
                heartbeat.rollbackReport());
    }
}
