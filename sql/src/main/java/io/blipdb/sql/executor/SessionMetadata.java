package io.blipdb.sql.executor;

import com.google.common.base.Ascii;
import com.google.common.base.CaseFormat;
import com.google.common.collect.Comparators;
import io.blipdb.program.Condition;
import io.blipdb.replication.IsolationLevel;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.account.Credential;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.error.ErrorCode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state of a session and its node that SHOW, system tables and DDL read. Only the await methods wait for the group. */
public interface SessionMetadata {
    /** A note, warning or error; {@code level} is Note, Warning or Error. Only one from a stored program has a {@code condition}. */
    record Diagnostic(
            String level,
            int code,
            String message,
            @Nullable Condition condition) {
        public Diagnostic(String level, int code, String message) {
            this(level, code, message, null);
        }

        public static Diagnostic ofCondition(Condition condition, String message) {
            return new Diagnostic(
                    CaseFormat.UPPER_UNDERSCORE.to(
                            CaseFormat.UPPER_CAMEL, condition.level().name()),
                    condition.number(),
                    message,
                    condition);
        }

        public Condition toCondition() {
            return condition != null
                    ? condition
                    : new Condition(
                            Condition.Level.valueOf(Ascii.toUpperCase(level)),
                            code,
                            ErrorCode.getSqlState(code),
                            message,
                            null);
        }
    }

    /** A client connection; {@code host} is the client's address and port, and {@code command} is Query or Sleep. */
    record Connection(
            long id,
            String user,
            String host,
            @Nullable String database,
            String command,
            long elapsedSeconds,
            String state,
            @Nullable String statementText,
            String nodeName) {}

    /** A transaction that has touched data; {@code lockId} is 0 until it locks or writes. */
    record OpenTransaction(Connection connection, long lockId, Instant startTime, IsolationLevel isolationLevel) {}

    /** The totals of the statements with one {@code text}, which is null for all that have no digest of their own. */
    record DigestSummary(
            @Nullable String database,
            @Nullable String text,
            long executionCount,
            long totalNanos,
            long maxNanos,
            long errorCount,
            long warningCount,
            long affectedRowCount,
            long sentRowCount,
            long examinedRowCount,
            Instant firstSeen,
            Instant lastSeen) {
        /** Adds the totals of another node for the same statements. */
        public DigestSummary plus(DigestSummary other) {
            return new DigestSummary(
                    database,
                    text,
                    executionCount + other.executionCount,
                    totalNanos + other.totalNanos,
                    Math.max(maxNanos, other.maxNanos),
                    errorCount + other.errorCount,
                    warningCount + other.warningCount,
                    affectedRowCount + other.affectedRowCount,
                    sentRowCount + other.sentRowCount,
                    examinedRowCount + other.examinedRowCount,
                    Comparators.min(firstSeen, other.firstSeen),
                    Comparators.max(lastSeen, other.lastSeen));
        }
    }

    /** A point in the binary log. */
    record LogStatus(String fileName, long offset, String gtidSet) {}

    /** Returns the end of the binary log after every acknowledged commit, or null while the log is off. */
    @Nullable
    LogStatus awaitLogStatus();

    /** Returns the sizes of this node's files of the binary log, by name and in order. */
    Map<String, Long> awaitLogFileSizes();

    /** Returns the row of SHOW REPLICA STATUS, or null unless a source is configured. */
    @Nullable
    Object @Nullable [] findReplicaStatus(List<String> columnNames);

    /** Returns the name of the account that has logged in, also within a definer's program. */
    AccountName getLoginAccountName();

    /** Returns the authenticated account with its current privileges. */
    Account getAccount();

    /** Returns the text with which {@code IDENTIFIED WITH ... AS} restores {@code credential}. */
    String formatPasswordHash(Credential credential);

    /** Throws error 1412 if the account may have been granted only a later definition of {@code name} than {@code catalog} has. */
    void checkDefinitionAccess(Catalog catalog, QualifiedName name);

    /** Returns whether the client is told the table type SEQUENCE. */
    boolean listsSequences();

    /** Returns the system variables as SHOW VARIABLES displays them, in any order. */
    Map<String, String> getSystemVariables(boolean global);

    /** Returns the status variables, in any order. */
    Map<String, String> getStatusVariables(boolean global);

    /** Returns the text of the user variables that are not NULL. */
    Map<String, String> getUserVariables();

    /** Returns the diagnostics of the last statement other than SHOW WARNINGS and SHOW ERRORS. */
    List<Diagnostic> getDiagnostics();

    /** Returns all connections, whatever their account. This and the next two cover all nodes for a routed session, and else this one. */
    List<Connection> getConnections();

    /** Returns the transactions, whatever their account. */
    List<OpenTransaction> getOpenTransactions();

    /** Returns the statement digests, whatever their account. */
    List<DigestSummary> getDigestSummaries();
}
