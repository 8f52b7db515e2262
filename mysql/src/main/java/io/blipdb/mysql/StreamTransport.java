package io.blipdb.mysql;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import io.blipdb.mysql.authentication.Challenge;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.Transaction;
import io.blipdb.router.protocol.CommitOutcome;
import io.blipdb.router.protocol.FrameCodec;
import io.blipdb.router.protocol.FrameSink;
import io.blipdb.router.protocol.FrameType;
import io.blipdb.router.protocol.Progress;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.BatchedQuery;
import io.blipdb.sql.session.FrequentObjects;
import io.blipdb.sql.session.Login;
import io.blipdb.sql.session.PendingCommit;
import io.blipdb.sql.session.Session;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One stay of a routed session on this node. While the router may move the session, each commit carries a tag with its
 * outcome, or with a reference to the router's copy of a large one. Anything else that lasts first has the router promise to stay.
 */
final class StreamTransport implements Transport {
    /** Every node holds the latest outcome of every stream in memory. */
    private static final int MAX_OUTCOME_BYTES = 4096;

    /** How long KILL QUERY waits for the end of its target's request. */
    private static final long KILLED_REQUEST_TIMEOUT_SECONDS = 1;

    private final ChannelEndpoint endpoint;
    private final int id;
    private final InetSocketAddress address;
    private final StreamOutput output;
    private final Connection connection;
    private final Session session;
    private final SessionExporter exporter;
    private final DepartureChecks departureChecks = new DepartureChecks();

    /** A copy of the session's reference, so that the prefetch need not wait for the session. */
    private FrequentObjects frequentObjects = FrequentObjects.NONE;

    /** Present while a batch can answer the session's queries. Any other request, and any other frame, ends that. */
    private @Nullable IdleConnection idleConnection;

    private @Nullable SessionResumer resumer;

    /** The request that the router has sent right behind its resumption. */
    private byte @Nullable [] deferredInput;

    private @Nullable CompletableFuture<Boolean> pin;

    /** The router's answer to a large outcome: the reference to its copy, or no bytes if it has pinned the session. */
    private @Nullable CompletableFuture<byte[]> outcomeReference;

    private @Nullable CompletableFuture<byte[]> requestedStatement;
    private int responseCount;
    private boolean hasSentOutput;
    private boolean isPromotable;

    /** Routers of release 0.4.0 do not know {@link FrameType#RESUMED}. */
    private boolean confirmsTakeover;

    private boolean isCloseDeferred;
    private boolean isEnded;
    private boolean isMoving;
    private boolean isStalledAtRouter;

    /** Whether the session awaits a request, which would be a transaction of its own. */
    private boolean expectsAutocommit;

    /** Whether the next request to finish is a BEGIN that the router has answered. */
    private boolean isBeginAnswered;

    /** Whether {@link QueryBatches} holds the session's request. */
    private boolean hasBatchedQuery;

    /** Whether the session was movable before the latest response, which the router may not have received. */
    private boolean wasMovable;

    /** A {@code connectionId} of 0 selects a new one. */
    StreamTransport(ChannelEndpoint endpoint, int id, InetSocketAddress address, long connectionId) {
        this.endpoint = endpoint;
        this.id = id;
        this.address = address;
        output = new StreamOutput(endpoint.getSink(), id);
        connection = new Connection(this, endpoint.getLoop(), connectionId);
        session = connection.getOutput().getSession();
        session.getMigration().allowMoves();
        session.getMigration().setStream(endpoint.getId(), id, this::checkDeparture);
        exporter = new SessionExporter(connection, endpoint.getSigner(), address);
        connection.getAuthenticator().setUserChangeListener(this::sendUserChangeTicket);
    }

    int getId() {
        return id;
    }

    /** A refused client gets no ticket, which would exempt it from the limit of the next node. */
    void startLogin() {
        if (endpoint.getLoop().tryAddConnection(connection)) {
            greetClient(new Challenge(), List.of());
        }
    }

    /** Ignores {@code max_connections}, because error 1040 cannot replace a greeting that the client has received. */
    void repeatLogin(LoginTicket ticket) {
        endpoint.getLoop().addConnection(connection);
        greetClient(new Challenge(ticket.nonce()), ticket.steps());
    }

    private void greetClient(Challenge challenge, List<Login.Step> earlierSteps) {
        connection
                .getAuthenticator()
                .prepareRoutedLogin(challenge, earlierSteps, steps -> sendTicket(challenge, steps));
        sendTicket(challenge, earlierSteps);
        endpoint.getLoop().startLogin(connection);
    }

    private void sendTicket(Challenge challenge, List<Login.Step> steps) {
        byte[] ticket = endpoint.signTicket(new LoginTicket(session.getId(), address, challenge.getNonce(), steps));
        output.sendFrame(FrameType.TICKET, body -> body.writeBytes(ticket));
    }

    private void sendUserChangeTicket(List<Login.Step> steps) {
        sendTicket(new Challenge(connection.getAuthenticator().getHandshake().nonce()), steps);
    }

    void resumeSession(ResumedSession resumed, boolean acceptsNewerFrames) {
        confirmsTakeover = acceptsNewerFrames;
        if (acceptsNewerFrames) {
            connection.getDispatcher().getStatements().setStateLoader(this::requestStatement);
        }
        session.getMigration().setResuming(true);
        session.getMigration().getKillHistory().restoreRequestIds(RoutedKillHistory.decodeRequestIds(resumed));
        endpoint.getLoop().addConnection(connection);
        SessionResumer started = new SessionResumer(connection, resumed, result -> finishResumption(resumed, result));
        resumer = started;
        connection.runGuarded(started::start);
    }

    void onFrame(FrameType type, ByteBuf body) {
        if (type != FrameType.INPUT) {
            idleConnection = null;
        }
        switch (type) {
            case INPUT -> receiveInput(body);
            case ANSWERED_BEGIN -> {
                isBeginAnswered = true;
                expectsAutocommit = false;
                receiveInput(body);
            }
            case PREVIEW -> {
                checkArgument(body.readableBytes() <= FrameSink.MAX_CHUNK_BYTES, "a router sent too long a preview");
                connection.setPreview(ByteBufUtil.getBytes(body));
            }
            case PINNED -> receivePinAnswer(ByteBufUtil.getBytes(body));
            case STATEMENT -> receiveStatement(ByteBufUtil.getBytes(body));
            case CREDIT -> {
                output.addCredit(body.readInt());
                if (body.isReadable()) {
                    isStalledAtRouter = body.readBoolean();
                    connection.recordInputActivity();
                }
                continueOutput();
            }
            case PROMOTE -> {
                checkArgument(isPromotable, "a router promoted stream %s, which is no successful probe", id);
                isPromotable = false;
                connection.runGuarded(requireNonNull(resumer)::promoteProbe);
            }
            case TICKET -> {
                LoginTicket ticket = endpoint.verifyTicket(ByteBufUtil.getBytes(body));
                checkArgument(
                        resumer != null && ticket != null && ticket.connectionId() == session.getId(),
                        "a router sent an invalid ticket for stream %s",
                        id);
                connection.getAuthenticator().restoreSteps(ticket.steps());
            }
            case ABANDON -> onAbandoned();
            case CLOSE -> closeAfterTakeover();
            default -> throw new IllegalArgumentException("a router sent " + type);
        }
    }

    @Nullable
    IdleConnection findIdleConnection() {
        return idleConnection;
    }

    void startQuery(QueryBatches.Query query, BatchResponder responder) {
        hasBatchedQuery = false;
        try {
            if (!isEnded && !tryAnswerQuery(query.statement(), responder)) {
                prepareRequest();
                connection.receiveAdmittedQuery(query);
            }
        } catch (RuntimeException | Error failure) {
            connection.closeAfterInternalError(failure);
        }
    }

    /** Returns what the next request reads, unless that is probably a query for {@link QueryBatches}. */
    FrequentObjects getFrequentObjects() {
        return idleConnection == null ? frequentObjects : FrequentObjects.NONE;
    }

    void continueOutput() {
        if (!output.isEmpty()) {
            output.sendItems();
            connection.runGuarded(connection::onWritabilityChanged);
        }
    }

    /** The session continues elsewhere, or its router is gone. One that the router has closed still releases its locks. */
    void onAbandoned() {
        if (!isCloseDeferred) {
            isMoving = true;
            endStream();
        }
    }

    /**
     * Gives up an idle transaction that is among {@code blockingLockIds}, because its router is silent. After true, the
     * caller must {@link #abandon} the stream before it passes on another frame.
     */
    boolean tryReleaseLocks(Set<Long> blockingLockIds) {
        Transaction transaction = session.getState().getTransaction().findTransaction();
        if (connection.isIdle()
                && exporter.isMovable()
                && transaction != null
                && blockingLockIds.contains(transaction.getLockOwnership().getLockId())) {
            session.getMigration().abortTransaction();
            return true;
        }
        return false;
    }

    void closeIfDrained() {
        connection.runGuarded(connection::closeIfDrained);
    }

    /** Ends the wait for acknowledgements, because the router is gone. */
    void expireDepartureChecks() {
        departureChecks.completeChecks(Integer.MAX_VALUE, endpoint.isFenced(id));
    }

    @Override
    public EventLoop getEventLoop() {
        return endpoint.getEventLoop();
    }

    @Override
    public InetSocketAddress getAddress() {
        return address;
    }

    @Override
    public List<Object> listFrequentObjects() {
        return List.of(this, output, output.getItems(), exporter, departureChecks);
    }

    @Override
    public boolean isWritable() {
        return output.isEmpty();
    }

    @Override
    public boolean isOutputStalled() {
        return isStalledAtRouter || !isWritable();
    }

    @Override
    public void setReading(boolean isReading) {
        // The router sends one request at a time, and only the payloads that were requested.
    }

    @Override
    public void requestInput(boolean isFile) {
        sendAfterOutput(isFile ? FrameType.READ_FILE : FrameType.READ_PAYLOAD);
    }

    @Override
    public void startTls(ByteBuf pendingInput) {
        pendingInput.release();
        sendAfterOutput(FrameType.START_TLS);
    }

    @Override
    public void sendPackets(PacketWriter packets) {
        sendPartialOutput(takeBytes(packets), () -> {});
    }

    @Override
    public CompletableFuture<?> flushPackets(PacketWriter packets) {
        ByteBuf bytes = takeBytes(packets);
        CompletableFuture<Boolean> sent = new CompletableFuture<>();
        connection.getOutput().runOnEventLoop(() -> sendPartialOutput(bytes, () -> sent.complete(true)));
        return sent;
    }

    @Override
    public void finishRequest(PacketWriter packets, boolean isRefused) {
        SessionResumer replaying = resumer;
        if (replaying != null) {
            packets.truncate(0);
            getEventLoop().execute(() -> {
                if (!isEnded) {
                    replaying.onRequestFinished();
                }
            });
            return;
        }
        if (isBeginAnswered) {
            isBeginAnswered = false;
            packets.truncate(0);
            session.getMigration().finishAnsweredBegin();
            return;
        }
        wasMovable = exporter.isMovable();
        Progress progress = exporter.finishRequest(isRefused);
        connection.getDispatcher().getStatements().unloadHandlesBeyondLimit();
        session.getMigration().recordResponse(() -> isEnded || endpoint.isFenced(id));
        frequentObjects = session.listFrequentObjects();
        expectsAutocommit = session.getState().getTransaction().isAutocommitted();
        IdleConnection idle = expectsAutocommit && exporter.isMovable() ? connection.findIdleConnection() : null;
        sendResponse(idle == null ? progress : progress.withFlag(idle.getEarlyBeginFlag()), packets);
        if (departureChecks.isEmpty() && output.isEmpty()) {
            idleConnection = idle;
        }
        if (!departureChecks.isEmpty()) {
            requestAcknowledgement(responseCount);
        }
    }

    @Override
    public CompletableFuture<?> pinSession() {
        if (isEnded) {
            return CompletableFuture.failedFuture(new SqlException(ErrorCode.QUERY_INTERRUPTED));
        }
        if (pin == null) {
            pin = new CompletableFuture<>();
            if (exporter.isResumable()) {
                output.sendFrame(FrameType.PIN, _ -> {});
            } else {
                pin.complete(true);
            }
        }
        return pin;
    }

    @Override
    public CompletableFuture<@Nullable CommitTag> prepareCommit(PendingCommit commit) {
        // An ended stream has released part of its session, which an outcome would pass on to the router.
        byte[] outcome =
                isEnded || pin != null || hasSentOutput || !exporter.isResumable() ? null : encodeOutcome(commit);
        if (outcome == null) {
            return pinSession().<@Nullable CommitTag>thenApply(_ -> null);
        }
        if (outcome.length <= MAX_OUTCOME_BYTES) {
            return CompletableFuture.<@Nullable CommitTag>completedFuture(new CommitTag(endpoint.getId(), id, outcome));
        }
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        outcomeReference = answer;
        output.sendFrame(FrameType.PIN, body -> body.writeBytes(outcome));
        return answer.<@Nullable CommitTag>thenApply(
                reference -> reference.length == 0 ? null : new CommitTag(endpoint.getId(), id, reference));
    }

    @Override
    public void closeAfter(PacketWriter packets) {
        output.addLastBytes(takeBytes(packets), rest -> {
            output.sendFrame(FrameType.CLOSE, body -> body.writeBytes(rest));
            endStream();
        });
    }

    @Override
    public boolean canCloseForShutdown() {
        return endpoint.isDrainAcknowledged() && deferredInput == null && !hasBatchedQuery;
    }

    @Override
    public void closeForShutdown() {
        output.addBytes(Unpooled.EMPTY_BUFFER, this::abandon);
    }

    @Override
    public void abandon() {
        endStreamWith(FrameType.LOST);
    }

    @Override
    public void abandonWithError(PacketWriter packets) {
        if (exporter.isMovable() && pin == null && !hasSentOutput) {
            abandon();
        } else {
            closeAfter(packets);
        }
    }

    @Override
    public void close() {
        endStreamWith(FrameType.CLOSE);
    }

    /** Completes with false once the router cannot repeat the current or latest request, or with true if it leaves first. */
    private CompletableFuture<Boolean> checkDeparture() {
        if (isEnded) {
            return CompletableFuture.completedFuture(isMoving);
        }
        idleConnection = null;
        boolean isIdle = isBeginAnswered
                ? resumer == null && connection.getBufferedBytes() == 0
                : connection.isIdle() && !hasBatchedQuery;
        int responseNumber = isIdle ? responseCount : responseCount + 1;
        CompletableFuture<Boolean> check = departureChecks.addCheck(responseNumber);
        if (isIdle || pin != null || hasSentOutput || !exporter.isResumable()) {
            requestAcknowledgement(responseNumber);
        } else {
            getEventLoop()
                    .schedule(
                            () -> pinUnfinishedRequest(responseNumber),
                            KILLED_REQUEST_TIMEOUT_SECONDS,
                            TimeUnit.SECONDS);
        }
        return check;
    }

    /** A request can outlast KILL QUERY for any time, for example in the statement after an interrupted SLEEP. */
    private void pinUnfinishedRequest(int responseNumber) {
        if (responseCount < responseNumber) {
            var _ = pinSession();
            requestAcknowledgement(responseNumber);
        }
    }

    /** A router that had left the stream would have sent ABANDON before its acknowledgement. */
    private void requestAcknowledgement(int responseNumber) {
        endpoint.getAcknowledgements().addCallback(() -> departureChecks.completeChecks(responseNumber, false));
    }

    /** The previous node keeps the locks for a takeover, so only a completed resumption can release them. */
    private void closeAfterTakeover() {
        isCloseDeferred = resumer != null && !resumer.isProbe();
        if (isCloseDeferred) {
            requireNonNull(resumer).skipReplay();
        } else {
            endStream();
        }
    }

    /** Without a {@code reference} the session is pinned, whichever PIN that answers. */
    private void receivePinAnswer(byte[] reference) {
        checkArgument(reference.length <= MAX_OUTCOME_BYTES, "a router sent a reference of %s bytes", reference.length);
        CompletableFuture<byte[]> answer = outcomeReference;
        outcomeReference = null;
        if (reference.length == 0 && pin != null) {
            pin.complete(true);
        } else if (reference.length == 0 && answer != null) {
            pin = CompletableFuture.completedFuture(true);
        }
        if (answer != null) {
            answer.complete(reference);
        }
    }

    private CompletableFuture<byte[]> requestStatement(int statementId) {
        CompletableFuture<byte[]> answer = new CompletableFuture<>();
        requestedStatement = answer;
        output.sendFrame(FrameType.STATEMENT, body -> body.writeInt(statementId));
        return answer;
    }

    private void receiveStatement(byte[] state) {
        CompletableFuture<byte[]> answer = requestedStatement;
        checkArgument(answer != null, "a router sent an unrequested statement for stream %s", id);
        requestedStatement = null;
        if (state.length == 0) {
            close();
        } else {
            answer.complete(state);
        }
    }

    private void receiveInput(ByteBuf body) {
        checkArgument(!hasBatchedQuery, "a router sent unrequested input");
        if (resumer == null) {
            wasMovable = false;
            if (tryBatchQuery(body)) {
                return;
            }
            prepareRequest();
            connection.receiveFrame(body);
            checkArgument(
                    connection.getBufferedBytes() <= FrameCodec.MAX_BODY_BYTES, "a router sent unrequested input");
        } else {
            byte[] bytes = ByteBufUtil.getBytes(body);
            deferredInput = deferredInput == null ? bytes : Bytes.concat(deferredInput, bytes);
        }
    }

    /** Decides from the shared plans alone, without a visit of the session. */
    private boolean tryBatchQuery(ByteBuf body) {
        byte[] packet = expectsAutocommit ? CommandDispatcher.copyShortQuery(body) : null;
        expectsAutocommit = false;
        hasBatchedQuery = packet != null && endpoint.getQueryBatches().tryAddQuery(this, packet);
        return hasBatchedQuery;
    }

    /** Returns false, with no effect, if the session has to execute {@code query}. */
    private boolean tryAnswerQuery(BatchedQuery query, BatchResponder responder) {
        IdleConnection idle = idleConnection;
        PacketWriter packets =
                idle == null || endpoint.getLoop().isDraining() ? null : responder.tryAnswerQuery(query, idle);
        if (idle == null || packets == null) {
            return false;
        }
        wasMovable = true;
        expectsAutocommit = true;
        idle.timeouts().recordActivity();

        if (packets.getSizeBytes() > FrameSink.MAX_CHUNK_BYTES) {
            idleConnection = null;
            sendResponse(idle.createProgress(), packets);
        } else {
            responseCount++;
            endpoint.getSink().sendFrame(FrameType.RESPONSE, id, createResponseWriter(idle.createProgress(), packets));
        }
        return true;
    }

    private void sendResponse(Progress progress, PacketWriter packets) {
        responseCount++;
        hasSentOutput = false;
        pin = null;
        if (output.isEmpty() && packets.getSizeBytes() <= FrameSink.MAX_CHUNK_BYTES) {
            output.sendFrame(FrameType.RESPONSE, createResponseWriter(progress, packets));
            packets.truncate(0);
        } else {
            output.addLastBytes(
                    takeBytes(packets),
                    rest -> output.sendFrame(FrameType.RESPONSE, body -> {
                        progress.writeTo(body);
                        body.writeBytes(rest);
                    }));
        }
    }

    private static Consumer<ByteBuf> createResponseWriter(Progress progress, PacketWriter packets) {
        return body -> {
            progress.writeTo(body);
            packets.drainTo(body);
        };
    }

    private void prepareRequest() {
        idleConnection = null;
        frequentObjects.loadObjects();
        departureChecks.completeChecks(responseCount, false);
    }

    private void finishResumption(ResumedSession resumed, SessionResumer.Result result) {
        if (result == SessionResumer.Result.NODE_UNAVAILABLE) {
            abandon();
        } else if (requireNonNull(resumer).isProbe()) {
            isPromotable = result == SessionResumer.Result.RESUMED;
            boolean hasLostLocks = result == SessionResumer.Result.TRANSACTION_LOST
                    && requireNonNull(resumer).hasOriginalLostRowLocks();
            output.sendFrame(
                    FrameType.PROBED, body -> body.writeBoolean(isPromotable).writeBoolean(hasLostLocks));
        } else if (result == SessionResumer.Result.REFUSED) {
            close();
        } else if (isCloseDeferred) {
            session.getState().getTransaction().releaseEarlierAttempt();
            close();
        } else if (!isEnded) {
            resumer = null;
            exporter.markResumed(resumed);
            if (confirmsTakeover
                    && result == SessionResumer.Result.RESUMED
                    && !resumed.resumption().record().isEmpty()
                    && !session.getState().getTransaction().getLockOwner().isTakeoverPending()) {
                output.sendFrame(FrameType.RESUMED, _ -> {});
            }
            if (deferredInput != null) {
                ByteBuf request = Unpooled.wrappedBuffer(deferredInput);
                deferredInput = null;
                connection.receiveInput(request);
            }
            session.getMigration().setResuming(false);
        }
    }

    /** Returns null if the router could not continue from an outcome of bounded size. */
    private byte @Nullable [] encodeOutcome(PendingCommit commit) {
        PacketWriter packets = connection.getOutput().getPackets();
        if (packets.getSizeBytes() > MAX_OUTCOME_BYTES) {
            return null;
        }
        PacketWriter response = connection.getOutput().previewResponse(commit);
        Progress progress = exporter.describeCommit(commit, response.getSequenceId());
        byte[] outcome =
                progress == null ? null : new CommitOutcome(responseCount, progress, response.toByteArray()).encode();
        response.truncate(0);
        response.releaseBuffer();
        return outcome == null || outcome.length > CommitOutcome.MAX_STORED_BYTES ? null : outcome;
    }

    private void sendPartialOutput(ByteBuf bytes, Runnable onSent) {
        hasSentOutput = true;
        output.addBytes(bytes, onSent);
    }

    private void sendAfterOutput(FrameType type) {
        output.addBytes(Unpooled.EMPTY_BUFFER, () -> output.sendFrame(type, _ -> {}));
    }

    private void endStreamWith(FrameType notice) {
        connection.getOutput().runOnEventLoop(() -> {
            isMoving |= notice == FrameType.LOST;
            output.sendFrame(notice, _ -> {});
            endStream();
        });
    }

    private void endStream() {
        if (isEnded) {
            return;
        }
        isEnded = true;
        if (mayContinueElsewhere()) {
            session.getMigration().keepRowLocks();
        }
        endpoint.removeStream(id);
        output.close();
        if (pin != null) {
            pin.completeExceptionally(new SqlException(ErrorCode.QUERY_INTERRUPTED));
        }
        if (outcomeReference != null) {
            outcomeReference.completeExceptionally(new SqlException(ErrorCode.QUERY_INTERRUPTED));
        }
        getEventLoop().execute(this::closeConnection);
        departureChecks.completeChecks(Integer.MAX_VALUE, isMoving);
    }

    private boolean mayContinueElsewhere() {
        return isMoving && (exporter.isMovable() || wasMovable || resumer != null || responseCount == 0);
    }

    private void closeConnection() {
        if (mayContinueElsewhere()) {
            session.getMigration().closeForMove();
        } else if (isMoving && exporter.isResumable()) {
            session.getMigration().closeForResumption();
        }
        connection.onClosed();
    }

    private static ByteBuf takeBytes(PacketWriter packets) {
        ByteBuf bytes = Unpooled.wrappedBuffer(packets.toByteArray());
        packets.truncate(0);
        return bytes;
    }
}
