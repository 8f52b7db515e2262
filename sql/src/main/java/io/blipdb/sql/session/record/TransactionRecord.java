package io.blipdb.sql.session.record;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.session.state.SessionStatus;
import io.blipdb.sql.session.variable.SessionMemory;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The statements of an open transaction, and the state of the session before the first of them. */
public final class TransactionRecord {
    /** A transaction whose statements and inputs need more is not replayed. */
    public static final long MAX_SIZE_BYTES = 1 << 20;

    private static final int STATEMENT_OVERHEAD_BYTES = 160;

    /** Unlike a list, it lets a statement be added without a read of older objects, which have left the CPU's cache. */
    private record Link(
            RecordedStatement statement, @Nullable Link previous) {}

    private final SessionSettings startSettings;
    private final SessionStatus startStatus;
    private final long startBytes;
    private final SessionMemory memory = new SessionMemory();
    private @Nullable Link lastLink;
    private int statementCount;
    private long statementBytes;

    public TransactionRecord(SessionSettings startSettings, SessionStatus startStatus) {
        this.startSettings = startSettings;
        this.startStatus = startStatus;
        startBytes = startSettings.sizeBytes() + startStatus.estimateSizeBytes();
    }

    public SessionSettings getStartSettings() {
        return startSettings;
    }

    public SessionStatus getStartStatus() {
        return startStatus;
    }

    public List<RecordedStatement> getStatements() {
        return listStatements(0);
    }

    public int getStatementCount() {
        return statementCount;
    }

    /** Returns the traces of the statements from {@code fromIndex} on. */
    public List<StatementTrace> listTraces(int fromIndex) {
        return fromIndex == statementCount - 1
                ? List.of(requireNonNull(lastLink).statement().trace())
                : listStatements(fromIndex).stream()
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
        long additionalBytes = startBytes + newStatementBytes - memory.getUsedBytes();
        if (newStatementBytes > MAX_SIZE_BYTES || !memory.tryAddUsage(additionalBytes)) {
            return false;
        }

        statementBytes = newStatementBytes;
        lastLink = new Link(statement, lastLink);
        statementCount++;
        return true;
    }

    public SessionMemory getMemory() {
        return memory;
    }

    public void releaseMemory() {
        memory.releaseAll();
    }

    private List<RecordedStatement> listStatements(int fromIndex) {
        List<RecordedStatement> statements = new ArrayList<>();
        for (Link link = lastLink;
                link != null && statements.size() < statementCount - fromIndex;
                link = link.previous()) {
            statements.add(link.statement());
        }
        return statements.reversed();
    }
}
