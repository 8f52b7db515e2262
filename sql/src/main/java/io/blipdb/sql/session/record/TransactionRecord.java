package io.blipdb.sql.session.record;

import io.blipdb.sql.session.state.SessionStatus;
import io.blipdb.sql.session.variable.SessionMemory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The statements of an open transaction, and the state of the session before the first of them. */
public final class TransactionRecord {
    /** A transaction whose statements and inputs need more is not replayed. */
    public static final long MAX_SIZE_BYTES = 1 << 20;

    private static final int STATEMENT_OVERHEAD_BYTES = 160;

    private final SessionSettings startSettings;
    private final SessionStatus startStatus;
    private final List<RecordedStatement> statements = new ArrayList<>();
    private final SessionMemory memory = new SessionMemory();
    private long statementBytes;

    public TransactionRecord(SessionSettings startSettings, SessionStatus startStatus) {
        this.startSettings = startSettings;
        this.startStatus = startStatus;
    }

    public SessionSettings getStartSettings() {
        return startSettings;
    }

    public SessionStatus getStartStatus() {
        return startStatus;
    }

    public List<RecordedStatement> getStatements() {
        return Collections.unmodifiableList(statements);
    }

    public int getStatementCount() {
        return statements.size();
    }

    /** Returns the traces of the statements from {@code fromIndex} on. */
    public List<StatementTrace> listTraces(int fromIndex) {
        return fromIndex == statements.size() - 1
                ? List.of(statements.getLast().trace())
                : statements.subList(fromIndex, statements.size()).stream()
                        .map(RecordedStatement::trace)
                        .toList();
    }

    /**
     * Returns false, and adds nothing, if the record or the memory of all sessions would exceed its limit.
     *
     * @param sizeBytes the size of the statement's text, parameters and inputs
     */
    public boolean tryAddStatement(RecordedStatement statement, long sizeBytes) {
        long newStatementBytes = statementBytes + STATEMENT_OVERHEAD_BYTES + sizeBytes;
        long additionalBytes =
                startSettings.sizeBytes() + startStatus.estimateSizeBytes() + newStatementBytes - memory.getUsedBytes();
        if (newStatementBytes > MAX_SIZE_BYTES || !memory.tryAddUsage(additionalBytes)) {
            return false;
        }

        statementBytes = newStatementBytes;
        statements.add(statement);
        return true;
    }

    public void releaseMemory() {
        memory.releaseAll();
    }
}
