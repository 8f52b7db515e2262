package io.blipdb.mysql;

import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.mysql.statement.StatementHandles;
import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.Resumption.RecordedRequest;
import io.blipdb.router.protocol.StateEntry;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.ReplayOutcome;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.SessionMigration;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Iterator;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Recreates a session that a router has moved here: its settings, its open transaction and its prepared statements. */
final class SessionResumer {
    private static final Logger LOG = LoggerFactory.getLogger(SessionResumer.class);
    private static final int STATEMENT_ID_OFFSET = PacketWriter.HEADER_BYTES + 1;

    enum Result {
        RESUMED,
        /** A response of the replay differed. The session goes on, and its next statement gets error 1213. */
        TRANSACTION_LOST,
        /** Another node may succeed. */
        NODE_UNAVAILABLE,
        /** No node will resume the session, for example because its account was dropped. */
        REFUSED
    }

    private final Connection connection;
    private final Session session;
    private final SessionMigration migration;
    private final StatementHandles statements;
    private final ResumedSession resumed;
    private final Iterator<RecordedRequest> requests;
    private final Consumer<Result> resultHandler;
    private boolean isProbe;
    private boolean isReplayingStatements;
    private boolean isReplaySkipped;

    SessionResumer(Connection connection, ResumedSession resumed, Consumer<Result> resultHandler) {
        this.connection = connection;
        this.resumed = resumed;
        this.resultHandler = resultHandler;
        session = connection.getOutput().getSession();
        migration = session.getMigration();
        statements = connection.getDispatcher().getStatements();
        isProbe = resumed.resumption().isProbe();
        requests = resumed.resumption().record().iterator();
    }

    boolean isProbe() {
        return isProbe;
    }

    void start() {
        connection.getAuthenticator().restoreHandshake(resumed.settings().handshake());
        importSettings(resumed.signedBaseSettings(), () -> {
            connection.expectCommand();
            if (!requests.hasNext()) {
                migration.importStatus(decodeStatus().session());
            } else if (!isProbe) {
                migration.expectRowLocks(decodeStatus().session());
            }
            replayNextRequest();
        });
    }

    /** Replays no further request, because the session will be closed. The latest status identifies its row locks. */
    void skipReplay() {
        isReplaySkipped = true;
    }

    /** Makes a probe whose replay was the same the connection's session. The result handler is then called again. */
    void promoteProbe() {
        isProbe = false;
        migration.promoteCopy(
                resumed.settings().session(),
                () -> connection.runGuarded(this::takeOverRowLocks),
                this::handleImportError);
    }

    /** Returns whether the transaction that this probe has replayed cannot continue on its own node either. */
    boolean hasOriginalLostRowLocks() {
        return migration.hasOriginalLostRowLocks(decodeStatus().session());
    }

    private void takeOverRowLocks() {
        migration.takeOverRowLocks(
                decodeStatus().session(), outcome -> connection.runGuarded(() -> continueAfter(outcome)));
    }

    /** Continues after a replayed request has ended. */
    void onRequestFinished() {
        connection.runGuarded(() -> {
            ReplayOutcome outcome = isReplayingStatements ? migration.finishReplay() : ReplayOutcome.MATCHED;
            migration.takeRecordAdditions();
            continueAfter(outcome);
        });
    }

    private void continueAfter(ReplayOutcome outcome) {
        statements.closeAll();
        switch (outcome) {
            case MATCHED -> replayNextRequest();
            case DIFFERED -> abortTransaction();
            case FAILED -> resultHandler.accept(Result.NODE_UNAVAILABLE);
        }
    }

    private void replayNextRequest() {
        if (!requests.hasNext()) {
            finishResumption(Result.RESUMED);
            return;
        }
        if (isReplaySkipped) {
            migration.importStatus(decodeStatus().session());
            finishResumption(Result.RESUMED);
            return;
        }
        RecordedRequest request = requests.next();
        ByteBuf packet = Unpooled.wrappedBuffer(request.packet());
        ByteBuf additions = Unpooled.wrappedBuffer(request.additions());
        byte[] statement = Fields.readArray(additions);
        if (statement.length > 0) {
            statements.restoreHandle(packet.getIntLE(STATEMENT_ID_OFFSET), statement, session);
        }
        isReplayingStatements = additions.isReadable();
        if (isReplayingStatements) {
            migration.expectReplay(ByteBufUtil.getBytes(additions));
        }
        connection.receiveInput(packet);
    }

    private void abortTransaction() {
        importSettings(resumed.signedSettings(), () -> {
            migration.importStatus(decodeStatus().session());
            migration.abortTransaction();
            finishResumption(Result.TRANSACTION_LOST);
        });
    }

    private void finishResumption(Result result) {
        for (StateEntry entry : resumed.resumption().state()) {
            if (entry.key() >= 0) {
                statements.restoreHandleIfFitting((int) entry.key(), entry.value(), session);
            }
        }
        RoutedStatus status = decodeStatus();
        statements.setLastId(status.lastStatementId());
        connection.getDispatcher().continueNextRequest(status.resumeOffset(), status.resumeSequenceId());
        resultHandler.accept(result);
    }

    private void importSettings(byte[] signedSettings, Runnable nextStep) {
        byte[] settings = RoutedSettings.decode(signedSettings).session();
        int moveCount = resumed.resumption().moveCount();
        Runnable guardedStep = () -> connection.runGuarded(nextStep);
        if (isProbe) {
            migration.importCopy(settings, moveCount, guardedStep, this::handleImportError);
        } else {
            migration.importSettings(
                    settings, resumed.settings().session(), moveCount, guardedStep, this::handleImportError);
        }
    }

    private void handleImportError(SqlException error) {
        LOG.info("Cannot resume connection {}: {}", session.getId(), error.getMessage());
        resultHandler.accept(error.getCode() == ErrorCode.UNKNOWN_COM_ERROR ? Result.NODE_UNAVAILABLE : Result.REFUSED);
    }

    private RoutedStatus decodeStatus() {
        return RoutedStatus.decode(resumed.resumption().status());
    }
}
