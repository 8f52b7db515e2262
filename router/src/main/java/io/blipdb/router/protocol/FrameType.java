package io.blipdb.router.protocol;

/**
 * The kinds of frame. The ordinal is the encoding. A <em>stream</em> is one stay of a session on a channel; frames about
 * the whole channel have stream id 0.
 */
public enum FrameType {
    /** To the node: starts a stream for a client that has not logged in. Its address follows, and any {@link #TICKET}. */
    OPEN,
    /** To the node: starts a stream for a session that ran elsewhere. See {@link Resumption}. A further byte accepts {@link #RESUMED} and {@link #STATEMENT}. */
    RESUME,
    /** To the node: bytes of the client. Only what the node has asked for is sent, so it needs no credit. */
    INPUT,
    /**
     * To the node: the session stays until its request ends. With a body, the router has stored the outcome of the {@link #PIN}
     * instead, and the commit carries that body in its place.
     */
    PINNED,
    /**
     * To the node: the client has taken this many bytes of {@link #OUTPUT}. A stall adds whether unread
     * output delays the client's next request.
     */
    CREDIT,
    /** To the node: the session has left for another stream. */
    ABANDON,
    /** To the node: the session continues on this probe, with the snapshot of its replay. */
    PROMOTE,
    /** To the node: asks for a {@link #PONG}. See {@link Ping}. */
    PING,
    /** To the node: asks it to order a {@link FenceRequest}, usually for the channel of another node. */
    FENCE,

    /**
     * In either direction: the session has ended. From the node, bytes for the client may follow. As the first frame of a
     * stream, it has the {@link #TICKET} of a session that has ended on another node, whose stream there is fenced.
     * Release 0.3.0 ignores that.
     */
    CLOSE,

    /** To the router: the channel is open, with its id, the eviction timeout in ns, and whether it accepts {@link #PREVIEW}. */
    READY,
    /** To the router: the members and replicas of the cluster; see {@link NodeDirectory}. */
    MEMBERS,
    /**
     * To the router: precedes each challenge of a login, which another node can repeat from the bytes that follow. Also
     * those of COM_CHANGE_USER, whose ticket the router returns between resumption and request.
     */
    TICKET,
    /** To the router: bytes for the client that do not end the request. They use credit. */
    OUTPUT,
    /** To the router: ends a request with its {@link Progress} and its last bytes, and asks for the next payload. */
    RESPONSE,
    /** To the router: the exchange continues with one more payload of the client. */
    READ_PAYLOAD,
    /** To the router: the exchange continues with the client's payloads up to an empty one. */
    READ_FILE,
    /** To the router: the client starts TLS, and then sends one more payload. */
    START_TLS,
    /**
     * To the router: the request is about to have an effect that no fence covers, and waits for {@link #PINNED}. If that is a
     * commit whose {@link CommitOutcome} is too large for its writeset, the outcome follows. Release 0.4.0 ignores it.
     */
    PIN,
    /** To the router: the node has dropped the stream without an answer. A commit may still be in flight. */
    LOST,
    /**
     * To the router: whether every response of a probing {@link Resumption} was the same. Then whether
     * the original transaction has lost its row locks.
     */
    PROBED,
    /** To the router: see {@link Heartbeat}. */
    PONG,
    /** To the router: see {@link FenceReply}. */
    FENCED,

    /**
     * To the node, if its {@link #READY} accepts that: precedes an {@link #INPUT} with the packets that the client has
     * pipelined behind it. They are only a hint, and each follows as a request of its own.
     */
    PREVIEW,
    /**
     * To the node, after {@link Progress#ALLOWS_EARLY_BEGIN}: the packet of a BEGIN that the router has answered. It gets no
     * response, and counts as a part of the next request, which may follow at once.
     */
    ANSWERED_BEGIN,
    /** To the router, if its {@link #RESUME} accepts that: this node has taken over the locks of the open transaction. */
    RESUMED,
    /**
     * To the router, if its {@link #RESUME} accepts that: the id of a prepared statement that the node has no memory to keep. To
     * the node: the value of its {@link StateEntry}, or no bytes if the router has discarded that.
     */
    STATEMENT
}
