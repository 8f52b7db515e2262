package io.blipdb.mysql;

import io.blipdb.mysql.statement.StatementHandle;
import io.blipdb.mysql.statement.StatementHandles;
import io.blipdb.router.protocol.Fields;
import io.blipdb.router.protocol.Progress;
import io.blipdb.router.protocol.StateEntry;
import io.blipdb.sql.session.PendingCommit;
import io.blipdb.sql.session.QueryKillHistory;
import io.blipdb.sql.session.RecordAdditions;
import io.blipdb.sql.session.Session;
import io.blipdb.sql.session.SessionMigration;
import io.blipdb.sql.type.codec.ByteWriter;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tracks what a router holds of one session, and describes each difference from that as a {@link Progress}. */
final class SessionExporter {
    private final Connection connection;
    private final Session session;
    private final SessionMigration migration;
    private final StatementHandles statements;
    private final SettingsSigner signer;
    private final InetSocketAddress address;

    private long sentSettingsVersion = -1;
    private byte[] sentSettings = Fields.NO_BYTES;
    private boolean hasSentBaseSettings;
    private List<Long> sentKillRequestIds = List.of();

    /** Whether the router lacks {@link #sentSettings}, because a replay has assigned other values than the original. */
    private boolean hasReplayedSettings;

    /** The settings with which the open transaction started, or null if there is no record. */
    private byte @Nullable [] baseSettings;

    /** Whether the router's copy is complete. An incomplete record stays so until its transaction ends. */
    private boolean isMovable;

    private boolean isResumableAfterLoss;

    SessionExporter(Connection connection, SettingsSigner signer, InetSocketAddress address) {
        this.connection = connection;
        this.signer = signer;
        this.address = address;
        session = connection.getOutput().getSession();
        migration = session.getMigration();
        statements = connection.getDispatcher().getStatements();
        statements.startTrackingChanges();
    }

    /** Returns what the router was told last, on which it may act until the next response. */
    boolean isMovable() {
        return isMovable;
    }

    /** Returns whether the router would resume the session, perhaps without its transaction, if this stream were lost. */
    boolean isResumable() {
        return isMovable || isResumableAfterLoss;
    }

    /** Records that the session has been recreated from {@code resumed}, which the router still holds. */
    void markResumed(ResumedSession resumed) {
        sentSettingsVersion = session.getSettingsVersion();
        sentKillRequestIds = RoutedKillHistory.decodeRequestIds(resumed);
        boolean hasReplayed = !resumed.resumption().record().isEmpty();
        sentSettings = hasReplayed ? signSettings(migration.exportSettings()) : resumed.signedSettings();
        hasReplayedSettings = !Arrays.equals(sentSettings, resumed.signedSettings());
        baseSettings = hasReplayed ? resumed.signedBaseSettings() : null;
        hasSentBaseSettings =
                resumed.resumption().state().stream().anyMatch(entry -> entry.key() == RoutedSettings.BASE_KEY);
        statements.clearChanges();
        isMovable = true;
    }

    /** Must be called once after each request. */
    Progress finishRequest(boolean isRefused) {
        RecordAdditions additions = migration.takeRecordAdditions();
        StatementHandle executed = statements.findExecutedHandle();
        isMovable = (isMovable || additions == null) && canExport();
        int flags = (isRefused ? Progress.REFUSED : 0)
                | (additions == null || additions.isFirst() ? Progress.CLEARS_RECORD : 0);
        isResumableAfterLoss = !isMovable && additions != null && canExportSettings();
        if (isResumableAfterLoss) {
            return describeAbortedSession(flags);
        }
        if (!isMovable) {
            return new Progress(flags, List.of(), Fields.NO_BYTES, Fields.NO_BYTES);
        }
        boolean hasNewSettings = session.getSettingsVersion() != sentSettingsVersion;
        List<StateEntry> changes = updateKillHistory(updateSettings(additions, listStatementChanges()));
        statements.clearChanges();
        flags |= Progress.MOVABLE;
        byte[] status = encodeStatus(0, CommandDispatcher.NO_CONTINUATION);
        if (additions == null) {
            return new Progress(flags, changes, status, Fields.NO_BYTES);
        }
        if (migration.hasOnlyRead()) {
            flags |= Progress.HAS_ONLY_READ | (migration.holdsNamedLocks() ? Progress.HOLDS_NAMED_LOCKS : 0);
        } else {
            flags |= Progress.CAN_PROBE_WRITES;
        }
        // COM_SET_OPTION executes no statement, but changes how the later ones are parsed.
        return additions.bytes().length == 0 && !hasNewSettings
                ? new Progress(flags, changes, status, Fields.NO_BYTES)
                : new Progress(flags | Progress.RECORDS_REQUEST, changes, status, encodeAdditions(executed, additions));
    }

    /** Describes the session as it will be after the commit that is being prepared, or returns null if it cannot move. */
    @Nullable
    Progress describeCommit(PendingCommit commit, int resumeSequenceId) {
        if (!canExport()) {
            return null;
        }
        List<StateEntry> changes = listStatementChanges();
        if (hasUnsentSettings()) {
            changes = addChange(changes, RoutedSettings.LATEST_KEY, signSettings(migration.exportSettings()));
        }
        if (hasSentBaseSettings) {
            changes = addChange(changes, RoutedSettings.BASE_KEY, Fields.NO_BYTES);
        }
        boolean endsStatement = commit.response() != PendingCommit.Response.NONE;
        boolean continuesRequest = !endsStatement || commit.hasMoreResults();
        // A KILL of a statement that follows its commit has to interrupt that statement on the next node too.
        QueryKillHistory kills = migration.getKillHistory();
        changes = addKillHistory(changes, endsStatement ? kills.getRequestIds() : kills.getIdsBeforeStatement());
        return new Progress(
                Progress.MOVABLE | Progress.CLEARS_RECORD | (continuesRequest ? Progress.CONTINUES : 0),
                changes,
                continuesRequest
                        ? encodeStatus(commit.resumeOffset(), resumeSequenceId)
                        : encodeStatus(0, CommandDispatcher.NO_CONTINUATION),
                Fields.NO_BYTES);
    }

    private boolean hasUnsentSettings() {
        return hasReplayedSettings || session.getSettingsVersion() != sentSettingsVersion;
    }

    private Progress describeAbortedSession(int flags) {
        List<StateEntry> changes = updateKillHistory(updateSettings(null, listStatementChanges()));
        statements.clearChanges();
        return new Progress(
                flags | Progress.RESUMABLE_AFTER_LOSS | Progress.CLEARS_RECORD,
                changes,
                RoutedStatus.encode(
                        statements.getLastId(), 0, CommandDispatcher.NO_CONTINUATION, migration::exportAbortedStatus),
                Fields.NO_BYTES);
    }

    private boolean canExport() {
        return migration.isMovable() && canExportSettings();
    }

    private boolean canExportSettings() {
        return connection.isAuthenticated() && migration.isResumable() && !statements.hasUnexportedState();
    }

    private List<StateEntry> listStatementChanges() {
        if (!statements.hasChanges()) {
            return List.of();
        }
        List<StateEntry> changes = new ArrayList<>();
        for (int id : statements.listChangedIds()) {
            StatementHandle handle = statements.findHandle(id);
            changes.add(new StateEntry(
                    Integer.toUnsignedLong(id), handle == null ? Fields.NO_BYTES : handle.exportState()));
        }
        return changes;
    }

    private List<StateEntry> updateSettings(@Nullable RecordAdditions additions, List<StateEntry> statementChanges) {
        List<StateEntry> changes = statementChanges;
        boolean startsRecord = additions != null && additions.isFirst();
        if (additions == null) {
            baseSettings = null;
        } else if (startsRecord) {
            baseSettings = additions.startSettings() == null ? sentSettings : signSettings(additions.startSettings());
        }
        if (hasUnsentSettings()) {
            hasReplayedSettings = false;
            sentSettingsVersion = session.getSettingsVersion();
            sentSettings = signSettings(migration.exportSettings());
            changes = addChange(changes, RoutedSettings.LATEST_KEY, sentSettings);
        }
        byte[] base =
                baseSettings == null || Arrays.equals(baseSettings, sentSettings) ? Fields.NO_BYTES : baseSettings;
        boolean needsBase = base.length > 0;
        if (needsBase != hasSentBaseSettings || (needsBase && startsRecord)) {
            hasSentBaseSettings = needsBase;
            changes = addChange(changes, RoutedSettings.BASE_KEY, base);
        }
        return changes;
    }

    private List<StateEntry> updateKillHistory(List<StateEntry> otherChanges) {
        List<Long> requestIds = migration.getKillHistory().getRequestIds();
        List<StateEntry> changes = addKillHistory(otherChanges, requestIds);
        sentKillRequestIds = requestIds;
        return changes;
    }

    private List<StateEntry> addKillHistory(List<StateEntry> changes, List<Long> requestIds) {
        return requestIds.equals(sentKillRequestIds)
                ? changes
                : addChange(
                        changes, RoutedKillHistory.KEY, signer.sign(RoutedKillHistory.encodeRequestIds(requestIds)));
    }

    /** Most responses have no changes, and share the immutable empty list. */
    private static List<StateEntry> addChange(List<StateEntry> changes, long key, byte[] value) {
        List<StateEntry> extended = changes.isEmpty() ? new ArrayList<>() : changes;
        extended.add(new StateEntry(key, value));
        return extended;
    }

    private byte[] signSettings(byte[] sessionSettings) {
        return signer.sign(new RoutedSettings(
                        session.getId(), address, connection.getAuthenticator().getHandshake(), sessionSettings)
                .encode());
    }

    private byte[] encodeStatus(int resumeOffset, int resumeSequenceId) {
        return RoutedStatus.encode(statements.getLastId(), resumeOffset, resumeSequenceId, migration::exportStatus);
    }

    /** Includes the executed statement, which the transaction may yet close or give other parameter types. */
    private static byte[] encodeAdditions(@Nullable StatementHandle executed, RecordAdditions additions) {
        byte[] statement = executed == null ? Fields.NO_BYTES : executed.exportState();
        ByteWriter output = ByteWriter.getScratch(statement.length + additions.bytes().length);
        output.writeLong(statement.length, Integer.BYTES);
        output.writeBytes(statement, 0, statement.length);
        output.writeBytes(additions.bytes(), 0, additions.bytes().length);
        return output.takeBytes();
    }
}
