package io.blipdb.replication.node;

import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.group.GroupStatus;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.replication.apply.Applier;
import java.util.List;
import java.util.function.BiConsumer;

/** Sends the messages of an upper layer on one of the group's channels. */
final class GroupPeerMessenger implements PeerMessenger {
    private final Group group;
    private final Applier applier;
    private final Channel channel;
    private volatile BiConsumer<Integer, byte[]> handler = (_, _) -> {};

    GroupPeerMessenger(Group group, Applier applier, Channel channel) {
        this.channel = channel;
        this.group = group;
        this.applier = applier;
    }

    @Override
    public List<Integer> getPeerIds() {
        return applier.getViewMemberIds().stream()
                .filter(memberId -> memberId != group.getLocalMemberId())
                .toList();
    }

    @Override
    public boolean isReachable(int memberId) {
        GroupStatus status = group.getStatus();
        // A replica does not monitor the other nodes itself.
        return status.learners().stream().anyMatch(known -> known.learner().getId() == group.getLocalMemberId())
                || status.listAllNodes().stream().anyMatch(node -> node.member().id() == memberId && node.reachable());
    }

    @Override
    public void sendMessage(int memberId, byte[] payload) {
        group.send(memberId, channel, payload);
    }

    @Override
    public void setMessageHandler(BiConsumer<Integer, byte[]> newHandler) {
        handler = newHandler;
    }

    void handleMessage(int senderId, byte[] payload) {
        handler.accept(senderId, payload);
    }
}
