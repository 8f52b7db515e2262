package io.blipdb.replication.node;

import io.blipdb.group.Channel;
import io.blipdb.group.Group;
import io.blipdb.group.VersionRange;
import io.blipdb.replication.PeerMessenger;
import io.blipdb.replication.apply.Applier;
import java.util.List;
import java.util.function.BiConsumer;

/** Sends the SQL layer's messages on the group's {@link Channel#SESSIONS}. */
final class GroupPeerMessenger implements PeerMessenger {
    private final Group group;
    private final Applier applier;
    private volatile BiConsumer<Integer, byte[]> handler = (_, _) -> {};

    GroupPeerMessenger(Group group, Applier applier) {
        this.group = group;
        this.applier = applier;
    }

    @Override
    public List<Integer> getPeerIds() {
        if (applier.getAppliedState().getClusterVersion() < VersionRange.VERSION_3) {
            return List.of();
        }
        return applier.getViewMemberIds().stream()
                .filter(memberId -> memberId != group.getLocalMemberId())
                .toList();
    }

    @Override
    public void sendMessage(int memberId, byte[] payload) {
        group.send(memberId, Channel.SESSIONS, payload);
    }

    @Override
    public void setMessageHandler(BiConsumer<Integer, byte[]> newHandler) {
        handler = newHandler;
    }

    void handleMessage(int senderId, byte[] payload) {
        handler.accept(senderId, payload);
    }
}
