package io.blipdb.group.membership;

import io.blipdb.group.GroupEvent;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.Message;
import io.blipdb.group.format.Role;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Peer;
import io.blipdb.group.state.Replica;
import java.util.List;

/**
 * Detects a disk that was rolled back in place, which the log itself cannot see. A starting member stays passive until
 * its peers have said what they last recorded for it.
 */
public final class RollbackGuard {
    private final NodeContext context;
    private final Replica replica;
    private final ConditionTimer absentPeerTimer;
    private long contactCount;

    public RollbackGuard(NodeContext context) {
        this.context = context;
        this.replica = context.replica();
        this.absentPeerTimer = new ConditionTimer(context.clock());
    }

    public void onEcho(Peer sender, Message.Echo echo) {
        if (echo.incarnation() == replica.getIncarnation()
                && replica.isOlderThan(echo.promisedEpoch(), echo.acknowledged())) {
            replica.assignIncarnation(context.generateId());
            context.events()
                    .emit(
                            GroupEvent.Kind.WARNING,
                            ("the disk was rolled back: the log ends at seqno %d, but %s recorded seqno %d in epoch %d;"
                                            + " this member votes again once it has caught up")
                                    .formatted(
                                            replica.getLast().seqno(),
                                            context.peers().getName(sender.getId()),
                                            echo.acknowledged().seqno(),
                                            Epochs.getNumber(echo.promisedEpoch())));
        }
    }

    /** Ends the passive phase once all peers have answered, or no further one has for a while. */
    public void onTick() {
        if (replica.getRole() != Role.STARTING) {
            return;
        }
        List<Peer> remotes = context.peers().getRemotes();
        long count = remotes.stream().filter(Peer::isInContact).count();
        if (count > contactCount) {
            contactCount = count;
            absentPeerTimer.reset();
        }
        boolean connected = count > 0 || context.peers().canElect(Peer::isLocal);
        if (count == remotes.size()
                || absentPeerTimer.hasHeld(connected, context.timeouts().contactNanos())) {
            replica.changeRole(Role.FOLLOWER);
        }
    }
}
