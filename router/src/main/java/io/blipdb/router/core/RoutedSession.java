package io.blipdb.router.core;

import static java.util.Objects.requireNonNull;

import io.blipdb.router.core.ClientInput.Demand;
import io.blipdb.router.protocol.CommitOutcome;
import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.Progress;
import io.blipdb.router.protocol.Resumption;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One client of a router. It is attached to a stream, awaits the fence of the stream that it has left, or waits for a
 * healthy channel. A request that one stream has received reaches another only after the first is fenced.
 */
public final class RoutedSession {
    /** Longer than the default eviction timeout, after which a node would refuse the request too. */
    static final long NODE_WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** How long an active session stays before balancing considers it again. */
    static final long BALANCING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** How long a session that has moved once tolerates a lagging channel. It doubles with each further move. */
    private static final long LAG_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Well below the default eviction timeout, within which a session has to take over its locks. */
    private static final long MAX_LAG_TOLERANCE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private enum Phase {
        /** The client has received nothing. */
        UNGREETED,
        /** Between requests. */
        IDLE,
        /** {@code request} is in progress, and can be repeated elsewhere. */
        REPEATABLE,
        /** The exchange in progress has to end on its stream, unless it is a recorded authentication. */
        PINNED,
        CLOSED
    }

    private final RouterCore router;
    private final ClientLink client;
    private final ClientInput input = new ClientInput();
    private final SessionImage image = new SessionImage();
    private final RequestAttempts attempts = new RequestAttempts();
    private final StoredOutcomes storedOutcomes = new StoredOutcomes();

    private Phase phase = Phase.UNGREETED;
    private @Nullable LoginRecord login = new LoginRecord();

    /** The exchange that follows {@code request}, if that is a COM_CHANGE_USER which another node can repeat. */
    private @Nullable LoginRecord userChange;

    private @Nullable Stream stream;
    private byte @Nullable [] request;

    /** Whether {@code request} is the ROLLBACK that replaces a failed one. The client gets an error instead of its response. */
    private boolean isRequestReplaced;

    /** Whether a part of {@code request} has committed, and the client has the response to that part. */
    private boolean isRequestContinued;

    /** A BEGIN that the client has had its answer to, and that the image lacks until the next response. */
    private byte @Nullable [] answeredBegin;

    private int responseCount;
    private int uncreditedBytes;
    private long chargedBytes;
    private long nextBalancingNanos;
    private long waitStartNanos;
    private boolean isAwaitingFence;

    /** Whether the node of {@code stream} has sent RESUMED. */
    private boolean isTakeoverConfirmed;

    /** Whether {@code stream} was told that unread output delays the next request. */
    private boolean isStallReported;

    /**
     * Each move starts the request and the replay again. Without a backoff, short pauses could starve the request, and
     * the replays of many idle sessions could make each new node lag in turn.
     */
    private long lagToleranceNanos;

    /**
     * Tests on another node whether the open transaction would see the same. If so, it becomes the next stream, since
     * a second replay would have a later snapshot.
     */
    private @Nullable Stream probe;

    private boolean hasProbed;

    /** The signed connection id, or no bytes before the login has succeeded. */
    private byte[] ticket = Fields.NO_BYTES;

    /** Whether the client has disconnected at a point from which another node can resume the session. */
    private boolean isResumableAfterClose;

    RoutedSession(RouterCore router, ClientLink client) {
        this.router = router;
        this.client = client;
        waitStartNanos = router.getNowNanos();
    }

    /** Takes over the caller's reference to {@code bytes}. */
    public void onInput(ByteBuf bytes) {
        if (phase == Phase.CLOSED) {
            bytes.release();
        } else {
            router.recordInput();
            input.appendBytes(bytes);
            forwardInput();
        }
    }

    public void onOutputDrained() {
        returnCredit();
        forwardInput();
    }

    public void onClientClosed() {
        if (phase == Phase.CLOSED) {
            return;
        }
        isResumableAfterClose = stream == null || canResume();
        closeWithAcknowledgement();
        releaseAbandonedLocks();
    }

    void onFrame(Stream source, FrameType type, ByteBuf body) {
        if (source.equals(probe)) {
            onProbeFrame(type, body);
            return;
        }
        switch (type) {
            case TICKET -> {
                if (phase == Phase.REPEATABLE && userChange == null && image.isMovable()) {
                    userChange = new LoginRecord();
                }
                LoginRecord authentication = findAuthentication();
                if (authentication != null) {
                    authentication.setTicket(ByteBufUtil.getBytes(body));
                }
            }
            case RESPONSE -> onResponse(source, Progress.readFrom(body), body);
            case OUTPUT -> {
                pinRequest();
                uncreditedBytes += body.readableBytes();
                if (tryWriteOutput(body)) {
                    returnCredit();
                    chargeMemory();
                }
            }
            case READ_PAYLOAD -> continueExchange(Demand.PAYLOAD);
            case READ_FILE -> continueExchange(Demand.FILE);
            case START_TLS -> {
                if (login != null && login.tryStartTls()) {
                    client.startTls(input.takeAll());
                }
                continueExchange(Demand.PAYLOAD);
            }
            case PIN -> answerPin(source, ByteBufUtil.getBytes(body));
            case STATEMENT -> {
                byte[] statement = image.getStateValue(body.readUnsignedInt());
                source.sendFrame(FrameType.STATEMENT, answer -> answer.writeBytes(statement));
            }
            case RESUMED -> isTakeoverConfirmed = true;
            case LOST -> onStreamLost(source);
            case CLOSE -> {
                if (!tryRepeatRefusedLogin(source, body)) {
                    tryWriteOutput(body);
                    close();
                }
            }
            default -> throw new IllegalArgumentException("a node sent " + type + " for a stream");
        }
    }

    /** The node has dropped {@code source}, or its channel is closed. */
    void onStreamLost(Stream source) {
        if (source.equals(probe)) {
            endProbe();
            forwardInput();
        } else if (canResume()) {
            leaveStream(RouterCounter.FAILOVER_MOVES);
        } else {
            isAwaitingFence = true;
            detachStream(source, FrameType.CLOSE, true);
            closeAsLost();
        }
    }

    /** Called at each tick while the channel of {@code source} is unhealthy and another one is healthy. */
    void onChannelFailing(Stream source) {
        // A request under which a second node stalls may be the cause, and would take a third before either has
        // crashed.
        boolean isSuspect = attempts.mayHaveCausedSecondFailure(source.channel(), router.getNowNanos());
        if (!source.channel().hasFailedFor(isSuspect ? MAX_LAG_TOLERANCE_NANOS : lagToleranceNanos)) {
            return;
        }
        if (source.equals(probe)) {
            // Once the session has left its stream, only the probe has a snapshot that matches.
            if (stream != null) {
                endProbe();
                forwardInput();
            }
        } else if (canMove() && !canWaitFor(source.channel())) {
            leaveStream(RouterCounter.FAILOVER_MOVES);
        } else if (canMove() && probe == null && !hasProbed) {
            // An idle session too, whose named locks would be lost with its node.
            startProbe();
        }
    }

    /** Called at each tick while the channel of {@code source} drains and another one is healthy. */
    void onChannelDraining(Stream source) {
        if (source.equals(stream) && phase == Phase.IDLE && canMove() && !image.hasRecord()) {
            leaveStream(RouterCounter.BALANCING_MOVES);
        }
    }

    /** The stream that the session has left can no longer commit. {@code outcome} is its latest commit, if any. */
    void onFenced(@Nullable CommitOutcome outcome) {
        isAwaitingFence = false;
        if (phase == Phase.CLOSED) {
            releaseAbandonedLocks();
            return;
        }
        if (outcome != null && outcome.requestIndex() == responseCount) {
            router.countEvent(RouterCounter.RECOVERED_COMMITS);
            endProbe();
            CommitOutcome resolved = storedOutcomes.resolveReference(outcome);
            applyProgress(resolved.progress(), Unpooled.wrappedBuffer(resolved.output()));
        }
        attachOrWait();
        forwardInput();
    }

    /** A probe also differs if the request in flight has committed the transaction, which is no reason to wait. */
    void onOutcomeQueried(Stream source, @Nullable CommitOutcome outcome) {
        if (source.equals(stream) && canMove() && outcome != null && outcome.requestIndex() == responseCount) {
            leaveStream(RouterCounter.FAILOVER_MOVES);
        }
    }

    /** Closes the client without an error code, since any code would claim to know the outcome of its request. */
    void closeAsLost() {
        if (phase != Phase.CLOSED) {
            router.countEvent(RouterCounter.LOST_SESSIONS);
            close();
        }
    }

    /** Sends {@code error} only if no node has received the request, so that it certainly had no effect. */
    void closeWithError(RouterError error) {
        if (phase == Phase.UNGREETED || phase == Phase.IDLE) {
            client.writeOutput(error.encodePacket(phase == Phase.IDLE));
        }
        closeWithAcknowledgement();
    }

    /** Called at each tick while the session has no stream. */
    void continueWaiting() {
        if (phase == Phase.CLOSED) {
            releaseAbandonedLocks();
        }
        if (phase == Phase.CLOSED || stream != null) {
            return;
        }
        if (!isAwaitingFence) {
            attachOrWait();
            forwardInput();
        }
        if (stream != null || phase == Phase.CLOSED || (phase == Phase.IDLE && input.isEmpty())) {
            waitStartNanos = router.getNowNanos();
        } else if (router.getNowNanos() - waitStartNanos > NODE_WAIT_TIMEOUT_NANOS) {
            router.countEvent(RouterCounter.LOST_SESSIONS);
            closeWithError(RouterError.NO_PRIMARY_NODE);
        }
    }

    /** Passes on as much input as the node has asked for. */
    void forwardInput() {
        if (phase == Phase.IDLE && stream != null) {
            boolean isOutputFull = client.getPendingBytes() >= FrameSink.MAX_CHUNK_BYTES;
            reportStall(stream, isOutputFull && !input.isEmpty());
            if (!isOutputFull) {
                startRequest(stream);
            }
        }
        Stream current = stream;
        if (phase == Phase.PINNED && current != null) {
            ByteBuf chunk;
            while (current.channel().getSink().isWritable() && (chunk = input.pollChunk()) != null) {
                ByteBuf bytes = chunk;
                LoginRecord authentication = findAuthentication();
                if (authentication != null) {
                    authentication.recordInput(bytes);
                }
                current.sendFrame(FrameType.INPUT, body -> body.writeBytes(bytes));
            }
        }
        if (phase != Phase.CLOSED) {
            client.setReading(input.hasSpace(phase == Phase.IDLE));
            chargeMemory();
        }
    }

    void attachOrWait() {
        if (!attempts.isEmpty() && !tryAdmitRequest()) {
            return;
        }
        Stream promoted = probe;
        probe = null;
        NodeChannel channel = promoted == null ? chooseChannel() : promoted.channel();
        router.setWaiting(this, channel == null);
        if (channel != null) {
            attachStream(promoted == null ? channel.openStream(this) : promoted, promoted != null);
        }
    }

    /** Fails or replaces a request under which two nodes have crashed. Returns whether the session may take a stream now. */
    private boolean tryAdmitRequest() {
        if (attempts.hasReachedCrashLimit(router.hasSeveralZones())) {
            failRequest(requireNonNull(request));
            return phase != Phase.CLOSED;
        }
        boolean isUndecided = attempts.mayHaveReachedCrashLimit(router.hasSeveralZones(), router.getNowNanos());
        router.setWaiting(this, isUndecided);
        return !isUndecided;
    }

    /** The request is fenced. It may be a COMMIT, after whose failure no transaction must stay open. */
    private void failRequest(byte[] packet) {
        attempts.clear();
        if (!isRequestReplaced && !isRequestContinued && !RequestPackets.isExecution(packet)) {
            isRequestReplaced = true;
            request = RequestPackets.encodeRollback();
            return;
        }
        if (!isRequestContinued) {
            client.writeOutput(RouterError.NODE_CRASHES.encodePacket(true));
        }
        // If nodes have crashed under the ROLLBACK too, the replay is the cause, and must not be sent again.
        isResumableAfterClose = !isRequestReplaced && !isRequestContinued;
        closeAsLost();
        releaseAbandonedLocks();
    }

    /** Returns whether the session has neither a request nor an open transaction, so that nobody waits for its move. */
    boolean isDormant() {
        return phase == Phase.IDLE && input.isEmpty() && canRebalance();
    }

    private void attachStream(Stream opened, boolean isProbe) {
        stream = opened;
        responseCount = 0;
        isTakeoverConfirmed = false;
        storedOutcomes.clear();
        uncreditedBytes = 0;
        isStallReported = false;
        if (login != null) {
            byte[] loginTicket = login.getTicket();
            input.prependBytes(login.rewind());
            opened.sendFrame(FrameType.OPEN, body -> {
                Fields.writeAddress(body, client.getAddress());
                body.writeBytes(loginTicket);
            });
        } else if (isProbe) {
            opened.sendFrame(FrameType.PROMOTE);
            sendRequest(opened);
        } else {
            sendResumption(opened, false);
            sendAnsweredBegin(opened);
            sendRequest(opened);
        }
    }

    private void sendResumption(Stream target, boolean isProbe) {
        Resumption resumption = image.createResumption(isProbe);
        target.sendFrame(FrameType.RESUME, body -> {
            resumption.writeTo(body);
            body.writeBoolean(true);
        });
    }

    private @Nullable NodeChannel chooseChannel() {
        NodeChannel channel = login == null ? null : chooseChannelWithCapacity(login);
        if (channel != null) {
            return channel;
        }
        return login == null ? chooseResumptionChannel() : router.chooseChannel(true);
    }

    /**
     * The channel must be writable, since the images of all sessions that move at once would otherwise be copied to its queue.
     */
    private @Nullable NodeChannel chooseResumptionChannel() {
        NodeChannel current = stream != null && phase == Phase.REPEATABLE ? stream.channel() : null;
        Predicate<NodeChannel> isPreferred = attempts.preferZones(router.getBalancer(), current, router.getNowNanos());
        return router.getBalancer()
                .chooseChannel(isPreferred.and(channel -> channel.getSink().isWritable()));
    }

    private @Nullable NodeChannel chooseChannelWithCapacity(LoginRecord pendingLogin) {
        return router.getBalancer().chooseChannel(channel -> !pendingLogin.isRefusedBy(channel.getNode()));
    }

    /** A blip can fill a node with sessions. Its error 1040 reaches the client only if no other healthy node is left. */
    private boolean tryRepeatRefusedLogin(Stream source, ByteBuf output) {
        if (login == null
                || !login.tryRecordRefusal(source.channel().getNode(), output)
                || chooseChannelWithCapacity(login) == null) {
            return false;
        }
        leaveStream(RouterCounter.BALANCING_MOVES);
        return true;
    }

    private void startRequest(Stream current) {
        if (input.hasLargeRequest()) {
            if (canRebalance() && !current.channel().isHealthy() && router.hasHealthyChannel()) {
                // The request cannot be repeated, so it must not start on a node that is about to drop the stream.
                leaveStream(RouterCounter.BALANCING_MOVES);
                return;
            }
            lagToleranceNanos = 0;
            if (router.hasHealthyChannel()) {
                // An open transaction makes the move or probe that its backoff has postponed.
                onChannelFailing(current);
            }
            boolean isMovePending = probe != null || (hasProbed && canMove() && !image.hasOnlyRead());
            if (current.equals(stream) && (!isMovePending || !current.channel().isFailing())) {
                pinRequest();
                input.setDemand(Demand.PAYLOAD);
            }
            return;
        }
        if (input.isEmpty() || !current.channel().getSink().isWritable()) {
            return;
        }
        request = input.pollRequest();
        if (request == null) {
            return;
        }
        // A client that pipelines does not wait for the response.
        if (answeredBegin == null && input.isEmpty() && image.allowsEarlyBegin() && EarlyBegin.isPlainBegin(request)) {
            answerBegin(current);
            return;
        }
        phase = Phase.REPEATABLE;
        lagToleranceNanos = 0;
        hasProbed = false;
        NodeChannel target = canRebalance() ? chooseMoveTarget(current.channel()) : null;
        if (target != null && target.getSink().isWritable()) {
            router.countEvent(RouterCounter.BALANCING_MOVES);
            detachStream(current, FrameType.ABANDON, false);
            attachStream(target.openStream(this), false);
        } else {
            ByteBuf preview = input.takePreview();
            if (preview != null && current.channel().acceptsPreviews()) {
                current.sendFrame(FrameType.PREVIEW, body -> body.writeBytes(preview));
            }
            sendRequest(current);
        }
    }

    private void answerBegin(Stream current) {
        answeredBegin = request;
        request = null;
        var _ = input.takePreview();
        router.countEvent(RouterCounter.REQUESTS);
        sendAnsweredBegin(current);
        client.writeOutput(EarlyBegin.createResponse());
    }

    private void sendAnsweredBegin(Stream target) {
        byte[] packet = answeredBegin;
        if (packet != null) {
            target.sendFrame(FrameType.ANSWERED_BEGIN, body -> body.writeBytes(packet));
        }
    }

    private boolean canRebalance() {
        return image.isMovable() && !image.hasRecord();
    }

    private @Nullable NodeChannel chooseMoveTarget(NodeChannel channel) {
        if (!channel.isHealthy()) {
            return router.chooseChannel(false);
        }
        if (router.getNowNanos() - nextBalancingNanos < 0) {
            return null;
        }
        nextBalancingNanos = router.getNowNanos() + BALANCING_INTERVAL_NANOS;
        return router.getBalancer().chooseMoveTarget(channel);
    }

    private @Nullable LoginRecord findAuthentication() {
        return login == null ? userChange : login;
    }

    private void sendRequest(Stream target) {
        if (userChange != null) {
            byte[] userChangeTicket = userChange.getTicket();
            input.prependBytes(userChange.rewind());
            target.sendFrame(FrameType.TICKET, body -> body.writeBytes(userChangeTicket));
        }
        byte[] packet = request;
        if (packet != null) {
            attempts.recordSend(router.getNowNanos());
            target.sendFrame(FrameType.INPUT, body -> body.writeBytes(packet));
        }
    }

    private void onResponse(Stream source, Progress progress, ByteBuf output) {
        if (progress.hasFlag(Progress.REFUSED)) {
            source.channel().getHealth().recordRefusal();
            if (canResume() && router.hasHealthyChannel()) {
                leaveStream(RouterCounter.FAILOVER_MOVES);
                return;
            }
        }
        endProbe();
        responseCount++;
        applyProgress(progress, output);
        forwardInput();
    }

    private void applyProgress(Progress progress, ByteBuf output) {
        image.applyProgress(progress, request);
        storedOutcomes.clear();
        answeredBegin = null;
        lagToleranceNanos = 0;
        hasProbed = false;
        attempts.clear();
        isRequestContinued = progress.hasFlag(Progress.CONTINUES);
        boolean hasRolledBack = isRequestReplaced && !RouterError.isErrorPacket(output);
        isRequestReplaced = false;
        if (!tryWriteOutput(hasRolledBack ? RouterError.NODE_CRASHES.encodePacket(true) : output)) {
            return;
        }
        if (login != null) {
            ticket = login.getTicket();
            login = null;
        }
        userChange = null;
        if (!progress.hasFlag(Progress.CONTINUES)) {
            router.countEvent(RouterCounter.REQUESTS);
            request = null;
            phase = Phase.IDLE;
        }
    }

    /** Closes the client, and returns false, if a repeated login contradicts what the client has received. */
    private boolean tryWriteOutput(ByteBuf output) {
        LoginRecord authentication = findAuthentication();
        if (authentication != null && !authentication.skipRepeatedOutput(output)) {
            closeAsLost();
            return false;
        }
        if (output.isReadable()) {
            client.writeOutput(output);
        }
        return true;
    }

    private void continueExchange(Demand demand) {
        pinRequest();
        input.setDemand(demand);
        forwardInput();
    }

    private void answerPin(Stream source, byte[] outcome) {
        if (outcome.length > 0
                && phase == Phase.REPEATABLE
                && storedOutcomes.getSizeBytes() + outcome.length <= CommitOutcome.MAX_STORED_BYTES
                && tryChargeMemory(outcome.length)) {
            byte[] reference = storedOutcomes.addOutcome(outcome);
            source.sendFrame(FrameType.PINNED, body -> body.writeBytes(reference));
        } else {
            pinRequest();
            source.sendFrame(FrameType.PINNED);
        }
    }

    private void pinRequest() {
        phase = Phase.PINNED;
        endProbe();
    }

    private void returnCredit() {
        int creditBytes = uncreditedBytes - router.getMemory().getWithheldCreditBytes();
        if (stream != null && creditBytes > 0 && client.getPendingBytes() == 0) {
            uncreditedBytes -= creditBytes;
            stream.sendFrame(FrameType.CREDIT, body -> body.writeInt(creditBytes));
        }
    }

    /** The node applies net_write_timeout during a stall, although it has sent every response. */
    private void reportStall(Stream current, boolean isStalled) {
        if (isStalled != isStallReported) {
            isStallReported = isStalled;
            current.sendFrame(FrameType.CREDIT, body -> body.writeInt(0).writeBoolean(isStalled));
        }
    }

    private boolean canMove() {
        return switch (phase) {
            case UNGREETED -> true;
            case IDLE, REPEATABLE -> image.isMovable();
            case PINNED -> login != null || (userChange != null && image.isMovable());
            case CLOSED -> false;
        };
    }

    /** Returns whether the open transaction stays on the failing {@code channel} unless a probe matches. */
    private boolean canWaitFor(NodeChannel channel) {
        // Locks that this node has not taken over expire on the previous one.
        boolean mayLackLocks = responseCount == 0 && !isTakeoverConfirmed;
        boolean mustLeave = channel.isBlipExceeded() || (mayLackLocks && channel.isTakeoverOverdue());
        return image.canProbe() && (image.canWaitWithoutTimeout() || !mustLeave);
    }

    /** Returns whether another node can continue the session once its transaction on this stream is lost anyway. */
    private boolean canResume() {
        return canMove() || (phase != Phase.PINNED && phase != Phase.CLOSED && image.isResumableAfterLoss());
    }

    private void leaveStream(RouterCounter reason) {
        endProbe();
        leaveStreamForProbe(reason);
    }

    /** Like {@link #leaveStream}, but a probe stays open, and the session continues there. */
    private void leaveStreamForProbe(RouterCounter reason) {
        if (stream == null) {
            return;
        }
        router.countEvent(reason);
        hasProbed = false;
        lagToleranceNanos = Math.clamp(2 * lagToleranceNanos, LAG_TOLERANCE_NANOS, MAX_LAG_TOLERANCE_NANOS);
        isAwaitingFence = phase == Phase.REPEATABLE;
        if (isAwaitingFence && RequestPackets.hasSql(requireNonNull(request))) {
            attempts.addAttempt(stream.channel(), router.getNowNanos());
        }
        detachStream(stream, FrameType.ABANDON, isAwaitingFence);
        if (isAwaitingFence) {
            router.setWaiting(this, true);
        } else {
            attachOrWait();
            forwardInput();
        }
    }

    private void detachStream(Stream current, FrameType notice, boolean needsOutcome) {
        stream = null;
        waitStartNanos = router.getNowNanos();
        current.sendFrame(notice);
        current.channel().removeStream(current, needsOutcome);
    }

    private void startProbe() {
        NodeChannel channel = chooseResumptionChannel();
        if (channel != null) {
            probe = channel.openStream(this);
            sendResumption(probe, true);
        }
    }

    private void onProbeFrame(FrameType type, ByteBuf body) {
        if (type == FrameType.PROBED && body.readBoolean()) {
            leaveStreamForProbe(RouterCounter.FAILOVER_MOVES);
        } else if (type == FrameType.PROBED && body.readBoolean()) {
            // Without its row locks, the transaction cannot continue on its node either.
            leaveStream(RouterCounter.FAILOVER_MOVES);
        } else {
            endProbe();
            // After LOST the next tick tries again. A differing replay would become error 1213, so the session waits.
            hasProbed = stream != null && type != FrameType.LOST;
            if (stream != null && hasProbed && phase == Phase.REPEATABLE && !image.hasOnlyRead()) {
                stream.channel().queryOutcome(stream);
            }
            forwardInput();
        }
    }

    private void endProbe() {
        if (probe != null) {
            probe.sendFrame(FrameType.CLOSE);
            probe.channel().removeStream(probe, false);
            probe = null;
        }
    }

    /**
     * A stream that is fenced before its CLOSE keeps the locks for a takeover. Another node therefore resumes the closed
     * session without its request, or else ends the connection by its id.
     */
    private void releaseAbandonedLocks() {
        NodeChannel channel = login == null && !isAwaitingFence ? router.chooseControlChannel() : null;
        boolean isDeferred = channel != null && !channel.getSink().isWritable();
        router.setWaiting(this, isDeferred);
        if (channel == null || isDeferred) {
            return;
        }
        Stream opened = channel.openStream(this);
        if (isResumableAfterClose) {
            sendResumption(opened, false);
        }
        closeStream(opened, isResumableAfterClose ? Fields.NO_BYTES : ticket);
    }

    private void closeWithAcknowledgement() {
        if (stream != null) {
            closeStream(stream, Fields.NO_BYTES);
        }
        close();
    }

    /** {@link #onFenced} follows unless the node acknowledges the CLOSE. */
    private void closeStream(Stream current, byte[] body) {
        stream = null;
        isAwaitingFence = true;
        current.channel().closeStream(current, body);
    }

    private boolean tryChargeMemory(int addedBytes) {
        if (!router.getMemory().chargeSession(chargedBytes, chargedBytes + addedBytes)) {
            router.getMemory().chargeSession(chargedBytes + addedBytes, chargedBytes);
            return false;
        }
        chargedBytes += addedBytes;
        return true;
    }

    private void chargeMemory() {
        LoginRecord authentication = findAuthentication();
        long bufferBytes = input.compactBuffer()
                + client.getPendingBytes()
                + (request == null ? 0 : request.length)
                + (authentication == null ? 0 : authentication.getSizeBytes());
        long sizeBytes = bufferBytes + image.getSizeBytes() + storedOutcomes.getSizeBytes();
        boolean isWithinLimit = router.getMemory().chargeSession(chargedBytes, sizeBytes);
        chargedBytes = sizeBytes;
        if (isWithinLimit) {
            return;
        }
        router.countEvent(RouterCounter.MEMORY_LIMIT_HITS);
        if (stream != null && image.getSizeBytes() > bufferBytes) {
            image.discardLargerPart();
            if (probe != null) {
                endProbe();
                forwardInput();
            }
        } else {
            closeWithError(RouterError.OUT_OF_MEMORY);
        }
    }

    private void close() {
        if (phase == Phase.CLOSED) {
            return;
        }
        phase = Phase.CLOSED;
        endProbe();
        if (stream != null) {
            detachStream(stream, FrameType.CLOSE, false);
        }
        input.takeAll().release();
        router.getMemory().chargeSession(chargedBytes, 0);
        router.removeSession(this);
        client.close();
    }
}
