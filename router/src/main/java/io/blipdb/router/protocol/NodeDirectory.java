package io.blipdb.router.protocol;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The body of {@link FrameType#MEMBERS}. The replicas follow the members, where a router of release 0.3.0 ignores them,
 * and a node of that release omits them.
 */
public record NodeDirectory(List<NodeAddress> members, List<PooledNode> replicas) {
    /** The pool that also contains the members. */
    public static final String DEFAULT_POOL = "default";

    /** A node that serves only the sessions of {@code pool}. */
    public record PooledNode(NodeAddress address, String pool) {}

    public static NodeDirectory readFrom(ByteBuf source) {
        return new NodeDirectory(
                Fields.readList(source, NodeAddress::readFrom),
                source.isReadable()
                        ? Fields.readList(
                                source, body -> new PooledNode(NodeAddress.readFrom(body), Fields.readString(body)))
                        : List.of());
    }

    public void writeTo(ByteBuf target) {
        Fields.writeList(target, members, NodeAddress::writeTo);
        Fields.writeList(target, replicas, (replica, body) -> {
            replica.address().writeTo(body);
            Fields.writeString(body, replica.pool());
        });
    }

    public List<NodeAddress> listReplicas(String pool) {
        return replicas.stream()
                .filter(replica -> replica.pool().equals(pool))
                .map(PooledNode::address)
                .toList();
    }
}
