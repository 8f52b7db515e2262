package io.blipdb.binlog.follower;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import io.blipdb.binlog.follower.FollowerRecords.Control;
import io.blipdb.binlog.follower.FollowerRecords.Progress;
import io.blipdb.binlog.follower.FollowerRecords.StartedDefinition;
import io.blipdb.binlog.source.BinlogReader;
import io.blipdb.binlog.source.QueryEvent;
import io.blipdb.binlog.source.SourceConnection;
import io.blipdb.binlog.source.SourceSettings;
import io.blipdb.binlog.source.SourceTransaction;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionException;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.binlog.ApplierSession;
import io.blipdb.sql.binlog.FencedException;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.SourceRows;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.SchemaStatement;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies what one connection to the source delivers, under one owner token. It never retries after a failure: the next
 * applier takes a new token, which fences any commit of unknown outcome, and resumes at the stored position.
 */
final class SourceApplier implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(SourceApplier.class);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

    /** These say nothing about the event. Every other error stops replication. */
    private static final Set<ErrorCode> TRANSIENT_ERRORS = Set.of(
            ErrorCode.UNKNOWN_COM_ERROR,
            ErrorCode.ERROR_ON_WRITE,
            ErrorCode.LOCK_DEADLOCK,
            ErrorCode.LOCK_WAIT_TIMEOUT,
            ErrorCode.QUERY_INTERRUPTED);

    /** The binary log would have only the net changes of merged transactions, and so omit rows that were committed. */
    private static final class BinaryLogIsOnException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final TransactionManager manager;
    private final Supplier<ApplierSession> sessionFactory;
    private final SourceSettings source;
    private final PasswordCipher cipher;
    private final Progress start;
    private final long ownerToken;
    private volatile boolean isStopped;
    private volatile boolean isConnected;
    private volatile long appliedTimestampMillis;
    private volatile String connectionError;
    private @Nullable SourceConnection firstConnection;

    SourceApplier(
            TransactionManager manager,
            Supplier<ApplierSession> sessionFactory,
            SourceSettings source,
            PasswordCipher cipher,
            Progress start,
            long ownerToken,
            String previousError) {
        this.manager = manager;
        this.sessionFactory = sessionFactory;
        this.source = source;
        this.cipher = cipher;
        this.start = start;
        this.ownerToken = ownerToken;
        this.connectionError = previousError;
    }

    long getOwnerToken() {
        return ownerToken;
    }

    boolean isConnected() {
        return isConnected;
    }

    String getConnectionError() {
        return connectionError;
    }

    long getLagSeconds() {
        long millis = appliedTimestampMillis;
        return millis == 0 ? 0 : Math.max(0, System.currentTimeMillis() - millis) / 1000;
    }

    /** Precedes the interruption of its thread, which a wait for a commit ignores. */
    void markStopped() {
        isStopped = true;
    }

    private void checkNotStopped() throws InterruptedException {
        if (isStopped) {
            throw new InterruptedException("The applier was stopped");
        }
    }

    @Override
    public void run() {
        try {
            try {
                applyLog();
            } catch (SqlException error) {
                if (TRANSIENT_ERRORS.contains(error.getCode())) {
                    throw error;
                }
                // A node that stops fails valid transactions.
                checkNotStopped();
                stopReplication(error);
            }
        } catch (InterruptedException | FencedException _) {
            LOG.debug("The applier was stopped or replaced");
        } catch (IOException | RuntimeException failure) {
            String message = "Replication from %s is interrupted: %s"
                    .formatted(source, Throwables.getRootCause(failure).getMessage());
            if (!message.equals(connectionError)) {
                LOG.warn("{}; retrying", message);
            }
            connectionError = message;
        } finally {
            isConnected = false;
        }
    }

    private void applyLog() throws IOException, InterruptedException {
        try (ApplierSession session = sessionFactory.get();
                BinlogReader reader = BinlogReader.open(
                        source, cipher.decryptPassword(source.encryptedPassword()), start.position())) {
            while (true) {
                List<SourceTransaction> batch = reader.pollBatch(POLL_TIMEOUT);
                isConnected = reader.isConnected();
                if (isConnected) {
                    connectionError = "";
                }
                appliedTimestampMillis = batch.stream()
                        .mapToLong(SourceTransaction::timestampMillis)
                        .max()
                        .orElse(0);
                if (!batch.isEmpty()) {
                    if (firstConnection == null) {
                        firstConnection = recordFirstConnection(reader.getConnection());
                    }
                    applyBatch(batch, session);
                }
            }
        }
    }

    /** Returns the stored first connection, which is {@code connection} if there was none. */
    private SourceConnection recordFirstConnection(SourceConnection connection) {
        return manager.executeBlocking(transaction -> {
            var records = new FollowerRecords(transaction);
            SourceConnection stored = records.findFirstConnection();
            if (stored == null) {
                records.requireOwner(ownerToken);
                records.putFirstConnection(connection);
            }
            return requireNonNullElse(stored, connection);
        });
    }

    /** A batch that fails is split, so that replication stops exactly before the transaction that causes it. */
    private void applyBatch(List<SourceTransaction> batch, ApplierSession session) throws InterruptedException {
        checkNotStopped();
        SourceTransaction first = batch.getFirst();
        QueryEvent definition = first.definition();
        try {
            SourceDefinition translated = definition == null ? null : SourceDefinition.translateEvent(definition);
            if (translated == null) {
                session.applyRows(collectRows(batch, null));
            } else {
                applyDefinition(translated, first, session);
            }
        } catch (BinaryLogIsOnException _) {
            for (SourceTransaction transaction : batch) {
                applyBatch(List.of(transaction), session);
            }
        } catch (RuntimeException failure) {
            SqlException error = toEventError(failure);
            if (error == null) {
                throw failure;
            }
            if (batch.size() == 1) {
                throw SqlException.withMessage(
                        error.getCode(),
                        "Cannot apply the transaction at %s%s: %s"
                                .formatted(
                                        first.describe(),
                                        definition == null
                                                ? ""
                                                : " (" + SourceDefinition.describeStatement(definition) + ")",
                                        error.getMessage()));
            }
            applyBatch(batch.subList(0, batch.size() / 2), session);
            applyBatch(batch.subList(batch.size() / 2, batch.size()), session);
        }
    }

    private SourceRows collectRows(List<SourceTransaction> batch, @Nullable SourceDefinition definition) {
        return new SourceRows(
                batch.stream()
                        .flatMap(transaction -> transaction.rowEvents().stream())
                        .toList(),
                (transaction, catalog) -> recordBatch(batch, definition, transaction, catalog));
    }

    private void recordBatch(
            List<SourceTransaction> batch,
            @Nullable SourceDefinition definition,
            Transaction transaction,
            Catalog catalog) {
        var records = new FollowerRecords(transaction);
        records.requireOwner(ownerToken);
        if (batch.size() > 1) {
            transaction.requireUnchanged(CatalogKeys.encodeGlobalVariableKey(CatalogKeys.LOG_IDENTITY_VARIABLE));
            if (catalog.getGlobalVariables().containsKey(CatalogKeys.LOG_IDENTITY_VARIABLE)) {
                throw new BinaryLogIsOnException();
            }
        }
        SourceTables oldTables = records.getSourceTables();
        SourceTables newTables = (definition == null ? oldTables : oldTables.addDefinition(definition, catalog))
                .addRows(batch, catalog, transaction);
        if (!newTables.equals(oldTables)) {
            records.putSourceTables(newTables);
        }
        records.putProgress(new Progress(
                batch.getLast().end(),
                batch.getFirst().definition() == null ? records.getProgress().definition() : null));
    }

    /** Applies all of {@code origin}, whose statement is {@code definition}. */
    private void applyDefinition(SourceDefinition definition, SourceTransaction origin, ApplierSession rowSession)
            throws InterruptedException {
        definition.rejectTemporaryTable(requireNonNull(firstConnection));
        SourceRows rows = collectRows(List.of(origin), definition);
        StartedDefinition started = readProgress().definition();
        try (ApplierSession session = sessionFactory.get()) {
            var applier = new DefinitionApplier(session, ownerToken);
            if (started == null
                    || !started.gtid().equals(origin.gtid())
                    || !applier.hasTakenEffect(definition, started)) {
                Catalog catalog = session.readCatalog();
                SourceDefinition applicable = definition.omitMissingTables(catalog);
                if (applicable == null) {
                    rows = collectRows(List.of(origin), null);
                } else if (executeDefinition(applicable, catalog, origin, applier)) {
                    return;
                }
            }
        } catch (SqlException failure) {
            if (!TRANSIENT_ERRORS.contains(failure.getCode())) {
                checkNotStopped();
                // An operator's repair of the table must not pass for the statement's effect.
                executeAsOwner(records ->
                        records.putProgress(new Progress(records.getProgress().position(), null)));
            }
            throw failure;
        }
        rowSession.applyRows(rows);
    }

    /** Returns whether the rows and the position of {@code origin} have committed too. */
    private boolean executeDefinition(
            SourceDefinition definition, Catalog catalog, SourceTransaction origin, DefinitionApplier applier) {
        manager.executeBlocking(transaction -> {
            DefinitionCheck.requireEqualEffect(definition, catalog, transaction);
            return true;
        });
        SourceDefinition completed = ImpliedActions.addActions(definition, catalog);
        if (origin.rowEvents().isEmpty() || !(definition.statement() instanceof SchemaStatement.CreateTable)) {
            applier.executeDefinition(completed, origin.gtid(), origin.timestampMillis());
            return false;
        }
        applier.createTable(completed, collectRows(List.of(origin), definition), origin.timestampMillis());
        return readProgress().position().equals(origin.end());
    }

    private Progress readProgress() {
        return manager.executeBlocking(transaction -> new FollowerRecords(transaction).getProgress());
    }

    /** Returns null for a failure that a later attempt may not have. */
    private static @Nullable SqlException toEventError(RuntimeException failure) {
        return switch (failure) {
            case SqlException error -> TRANSIENT_ERRORS.contains(error.getCode()) ? null : error;
            case TransactionException aborted ->
                aborted.getReason() == TransactionException.Reason.TOO_LARGE
                        ? SqlException.withMessage(ErrorCode.TRANS_CACHE_FULL, String.valueOf(aborted.getMessage()))
                        : null;
            case FencedException _ -> null;
            default -> new SqlException(ErrorCode.UNKNOWN_ERROR, failure.toString());
        };
    }

    private void stopReplication(SqlException error) {
        String message = String.valueOf(error.getMessage());
        executeAsOwner(records -> records.putControl(new Control(source, null, error.getNumber(), message)));
        LOG.error("Replication from {} has stopped: {}", source, message);
    }

    private void executeAsOwner(Consumer<FollowerRecords> action) {
        manager.executeBlocking(transaction -> {
            var records = new FollowerRecords(transaction);
            records.requireOwner(ownerToken);
            action.accept(records);
            return true;
        });
    }
}
