package io.blipdb.group.protocol;

import io.blipdb.group.BarrierCallback;
import io.blipdb.group.format.Message;
import io.blipdb.group.order.Deliverer;
import io.blipdb.group.order.FullCopyCoordinator;
import io.blipdb.group.order.LogRetention;
import io.blipdb.group.order.Outbox;
import io.blipdb.group.state.NodeContext;
import java.util.concurrent.CompletableFuture;

/** The state machine of a member or of a learner, as {@link ProtocolGroup} drives it. */
interface GroupCore extends HostedProtocol {
    /** The parts that both have. */
    record CommonParts(
            NodeContext context,
            Outbox outbox,
            Deliverer deliverer,
            LogRetention retention,
            FullCopyCoordinator fullCopies) {}

    CommonParts getCommonParts();

    void requestBarrier(BarrierCallback callback);

    void sendDirect(int nodeId, Message.Direct message);

    CompletableFuture<Void> startLeaving();
}
