package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.audit.AuditCategory;
import io.blipdb.sql.audit.AuditLog;
import io.blipdb.sql.audit.AuditedUsers;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.ParserOptions;
import io.blipdb.sql.parser.SecretRedaction;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.variable.SystemVariable;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes the audit records of one session. A statement's record is on disk before it executes, so a crash can lose only its
 * result. A replay adds no record, because the client has sent nothing.
 */
final class SessionAudit {
    private static final int MAX_SQL_LENGTH = 16_384;
    private static final int MAX_NAME_LENGTH = 256;

    /** A statement that has no result yet. A repetition of it has the same {@code startNanos}. */
    private record OpenStatement(
            int number,
            long startNanos,
            AuditCategory category,
            @Nullable CompletableFuture<?> durability) {}

    private final Session session;
    private final Client client;
    private final @Nullable AuditLog log;

    /** The value of the variable for which {@link #isUserAudited} was computed. */
    private @Nullable Object checkedUsers;

    private boolean isUserAudited;
    private int statementCount;
    private @Nullable OpenStatement clientStatement;
    private @Nullable OpenStatement procedureStatement;

    SessionAudit(Session session, Client client, @Nullable AuditLog log) {
        this.session = session;
        this.client = client;
        this.log = log;
    }

    void onAccountChanged() {
        checkedUsers = null;
    }

    void recordLogin(Login login) {
        if (log != null) {
            log.appendRecord(
                    AuditCategory.LOGINS, createAccountRecord(log, "login").put("tls", login.encrypted()));
        }
    }

    /** The binary log shows the changes of all tables without any statement. */
    void recordBinaryLogRequest() {
        if (log != null) {
            log.appendRecord(AuditCategory.LOGINS, createAccountRecord(log, "binlog_request"));
        }
    }

    /** Any thread may call it, also after the client has gone. */
    void recordFailedLogin(Login login, Throwable failure) {
        if (log != null) {
            log.appendRecord(
                    AuditCategory.FAILED_LOGINS,
                    createRecord(log, "failed_login")
                            .put("user", Ascii.truncate(login.user(), MAX_NAME_LENGTH, "..."))
                            .put("tls", login.encrypted())
                            .put("error", Failures.toSqlException(failure).getNumber()));
        }
    }

    /** Follows planning and precedes execution, each time. Returns what the statement has to await before it has any effect, or null. */
    @Nullable
    CompletableFuture<?> recordStatement(StatementRequest request) {
        if (log == null) {
            return null;
        }
        Plan plan = request.getPlan();
        boolean isChange = ExternalEffects.changesCluster(plan);
        if ((!isChange && !isUserAudited()) || request.isReplay()) {
            return null;
        }
        CallStep step = request.findCallStep();
        if (step != null && !isChange) {
            return null;
        }
        OpenStatement open = step == null ? clientStatement : procedureStatement;
        AuditCategory category = isChange ? chooseChangeCategory(plan) : AuditCategory.STATEMENTS;
        // The read barrier may have brought the privilege for a change that was recorded as unprivileged.
        if (open == null
                || open.startNanos() != request.getStartNanos()
                || (open.category() == AuditCategory.CHANGES_UNPRIVILEGED && category != open.category())) {
            open = openStatement(log, request, category);
        }
        return open.durability();
    }

    /** Any thread may call it, and may get an outdated answer. */
    boolean isAwaitingDisk() {
        return Stream.of(clientStatement, procedureStatement)
                .anyMatch(open -> open != null
                        && open.durability() != null
                        && !open.durability().isDone());
    }

    /** Records the outcome of {@code request}, which has succeeded if {@code error} is null. */
    void recordResult(StatementRequest request, @Nullable SqlException error, long rowCount) {
        if (log == null || (error == null && clientStatement == null && procedureStatement == null)) {
            return;
        }
        boolean isFromClient = request.findCallStep() == null;
        if (error != null && isFromClient && clientStatement == null && request.findPlan() == null && isUserAudited()) {
            // What does not parse may have a password anywhere.
            boolean isUnderstood = error.getCode() != ErrorCode.PARSE_ERROR;
            ObjectNode record = createStatementRecord(log, isUnderstood ? request : null);
            log.appendRecord(AuditCategory.STATEMENTS, record);
            clientStatement =
                    new OpenStatement(statementCount, request.getStartNanos(), AuditCategory.STATEMENTS, null);
        }
        OpenStatement open = isFromClient ? clientStatement : procedureStatement;
        if (open != null) {
            ObjectNode record = createResultRecord(log, open, error == null ? "ok" : "error");
            log.appendRecord(
                    open.category(),
                    error == null ? record.put("rows", rowCount) : record.put("error", error.getNumber()));
            setOpenStatement(isFromClient, null);
        }
    }

    /** Follows the end of the session on this node. A statement that got no answer may have committed. */
    void recordUnknownResults() {
        recordUnknownResult(false);
        recordUnknownResult(true);
    }

    private void recordUnknownResult(boolean isFromClient) {
        OpenStatement open = isFromClient ? clientStatement : procedureStatement;
        if (log != null && open != null) {
            log.appendRecord(open.category(), createResultRecord(log, open, "unknown"));
            setOpenStatement(isFromClient, null);
        }
    }

    private AuditCategory chooseChangeCategory(Plan plan) {
        // Planning has loaded a catalog.
        Catalog catalog = requireNonNull(session.getEngine().getLocalCatalog().findLastLoaded());
        return new ChangeCategories(
                        session.getAccount(catalog),
                        catalog.getAccounts(),
                        session.getState().getDatabase())
                .chooseCategory(plan);
    }

    private OpenStatement openStatement(AuditLog auditLog, StatementRequest request, AuditCategory category) {
        boolean isFromClient = request.findCallStep() == null;
        recordUnknownResult(isFromClient);
        ObjectNode record = createStatementRecord(auditLog, request);
        CompletableFuture<?> durability = null;
        if (request.isRollback()) {
            auditLog.appendRecord(category, record);
        } else {
            durability = auditLog.appendDurably(category, record);
            if (!category.hasChanges() && runsDespiteWriteError(request)) {
                durability = durability.handle((_, _) -> true);
            }
        }
        var open = new OpenStatement(statementCount, request.getStartNanos(), category, durability);
        setOpenStatement(isFromClient, open);
        return open;
    }

    /**
     * Applies to a {@code request} that is no change. A client takes an error of COMMIT for the end of its transaction, whose
     * statements have their records, and a temporary table may be what fills the disk.
     */
    private static boolean runsDespiteWriteError(StatementRequest request) {
        return switch (request.getPlan().syntax()) {
            case SchemaStatement.DropTable _, SchemaStatement.TruncateTable _ -> true;
            default -> request.onlyEndsTransaction();
        };
    }

    private void setOpenStatement(boolean isFromClient, @Nullable OpenStatement open) {
        if (isFromClient) {
            clientStatement = open;
        } else {
            procedureStatement = open;
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean isUserAudited() {
        Object users =
                requireNonNull(session.getEngine().getGlobalVariables().getValue(SystemVariable.BLIPDB_AUDIT_USERS));
        if (users != checkedUsers) {
            checkedUsers = users;
            isUserAudited = ((AuditedUsers) users).containsUser(session.getUserName());
        }
        return isUserAudited;
    }

    private ObjectNode createStatementRecord(AuditLog auditLog, @Nullable StatementRequest request) {
        ObjectNode record = createAccountRecord(auditLog, "statement").put("statement", ++statementCount);
        if (request == null) {
            return record.putNull("sql");
        }
        Plan plan = request.findPlan();
        ParserOptions options =
                plan == null ? session.getState().getPlanningSettings().parserOptions() : plan.parserOptions();
        String sql = SecretRedaction.redactStatement(
                request.getText(), options, plan != null && plan.syntax() instanceof AccountStatement, MAX_SQL_LENGTH);
        if (request.findCallStep() != null) {
            record.put("in_procedure", true);
        }
        if (sql.length() > MAX_SQL_LENGTH) {
            record.put("truncated", true);
        }
        return record.put("sql", Ascii.truncate(sql, MAX_SQL_LENGTH, ""));
    }

    private ObjectNode createResultRecord(AuditLog auditLog, OpenStatement open, String outcome) {
        return createRecord(auditLog, "result").put("statement", open.number()).put("outcome", outcome);
    }

    private ObjectNode createAccountRecord(AuditLog auditLog, String event) {
        AccountName account = session.getAccountIdentity().name();
        return createRecord(auditLog, event)
                .put("user", account.user())
                .put("host", account.host())
                .put("database", session.getState().getDatabase());
    }

    private ObjectNode createRecord(AuditLog auditLog, String event) {
        InetSocketAddress address = client.getAddress();
        return auditLog.createRecord(event)
                .put("connection", session.getId())
                .put("moves", session.getMigration().getMoveCount())
                .put(
                        "address",
                        client instanceof InternalSession
                                ? "source"
                                : address.getAddress().getHostAddress())
                .put("port", address.getPort());
    }
}
