package io.blipdb.sql.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.blipdb.replication.LockWait;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.executor.SessionMetadata.DigestSummary;
import io.blipdb.sql.executor.SessionMetadata.OpenTransaction;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Statement digests, open transactions and lock waits. They cover all accounts, so they need PROCESS. */
final class ActivityRows {
    private static final long PICOS_PER_NANO = 1000;

    /** Listing them holds up the apply thread. */
    private static final int MAX_LOCK_WAIT_COUNT = 1000;

    private record TableIndex(Table table, Index index) {}

    private ActivityRows() {}

    /** As in MySQL, the timers are unsigned picoseconds that wrap around. */
    static void addDigests(MetadataSource source, RowList rows) {
        checkAccess(source);
        for (DigestSummary digest : source.getSession().getDigestSummaries()) {
            String text = digest.text();
            rows.addRow(
                    digest.database(),
                    text == null
                            ? null
                            : Hashing.sha256().hashString(text, UTF_8).toString(),
                    text,
                    digest.executionCount(),
                    digest.totalNanos() * PICOS_PER_NANO,
                    digest.totalNanos() / digest.executionCount() * PICOS_PER_NANO,
                    digest.maxNanos() * PICOS_PER_NANO,
                    digest.errorCount(),
                    digest.warningCount(),
                    digest.affectedRowCount(),
                    digest.sentRowCount(),
                    digest.examinedRowCount(),
                    // These five are not instrumented. Exporters select them, and cannot read NULL.
                    0L,
                    0L,
                    0L,
                    0L,
                    0L,
                    digest.firstSeen().truncatedTo(ChronoUnit.SECONDS),
                    digest.lastSeen().truncatedTo(ChronoUnit.SECONDS));
        }
    }

    static void addTransactions(MetadataSource source, RowList rows) {
        checkAccess(source);
        Set<Long> waitingIds = source.manager().listLockWaits(MAX_LOCK_WAIT_COUNT).stream()
                .map(wait -> wait.requester().transactionId())
                .collect(Collectors.toSet());
        for (OpenTransaction transaction : source.getSession().getOpenTransactions()) {
            rows.addRow(
                    transaction.lockId(),
                    waitingIds.contains(transaction.lockId()) ? "LOCK WAIT" : "RUNNING",
                    transaction.startTime().truncatedTo(ChronoUnit.SECONDS),
                    transaction.connection().id(),
                    transaction.connection().statementText(),
                    transaction.connection().state().isEmpty()
                            ? null
                            : transaction.connection().state(),
                    transaction.isolationLevel().name().replace('_', ' '));
        }
    }

    /** A thread id is a connection id, which is known for the transactions that the session can list. */
    static void addLockWaits(MetadataSource source, RowList rows) {
        checkAccess(source);
        List<LockWait> waits = source.manager().listLockWaits(MAX_LOCK_WAIT_COUNT);
        Map<Long, Long> connectionIds = new HashMap<>();
        for (OpenTransaction transaction : source.getSession().getOpenTransactions()) {
            connectionIds.put(transaction.lockId(), transaction.connection().id());
        }
        Map<Integer, TableIndex> indexesByKeyspace = new HashMap<>();
        for (Table table : source.getTables()) {
            table.getLayout()
                    .getIndexLayouts()
                    .forEach(layout -> indexesByKeyspace.put(
                            layout.getIndex().keyspaceId(), new TableIndex(table, layout.getIndex())));
        }
        for (LockWait wait : waits) {
            TableIndex target = indexesByKeyspace.get(wait.keyspaceId());
            rows.addRow(
                    "INNODB",
                    wait.requester().transactionId(),
                    connectionIds.get(wait.requester().transactionId()),
                    wait.blocker().transactionId(),
                    connectionIds.get(wait.blocker().transactionId()),
                    wait.requester().memberName(),
                    wait.blocker().memberName(),
                    target == null ? null : target.table().getDatabaseName(),
                    target == null ? null : target.table().getName(),
                    target == null ? null : target.index().name());
        }
    }

    private static void checkAccess(MetadataSource source) {
        AccessControl.checkPrivilege(
                source.getAccount(), new RequiredPrivilege(Privilege.PROCESS, PrivilegeScope.GLOBAL));
        source.context().requireWorkerThread();
    }
}
