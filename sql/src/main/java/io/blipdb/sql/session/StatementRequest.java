package io.blipdb.sql.session;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;
import io.blipdb.sql.parser.ClientText;
import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.parser.StatementShape;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.ReplicaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.session.digest.DigestTable;
import io.blipdb.sql.session.digest.StatementDigest;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.plan.PlanRequest;
import io.blipdb.sql.session.plan.PlanReservation;
import io.blipdb.sql.session.plan.PreparedStatement;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.session.plan.StatementSource;
import io.blipdb.sql.session.plan.SyntaxSize;
import io.blipdb.sql.session.plan.TemplatePlan;
import io.blipdb.sql.session.plan.TextStatement;
import io.blipdb.sql.session.record.RecordedStatement;
import io.blipdb.sql.session.record.StatementTrace;
import io.blipdb.sql.session.state.PlanningSettings;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Values;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One statement of a client's request, on its way from text or a prepared statement to a plan. */
final class StatementRequest {
    /** Longer text is scanned, parsed and executed on a worker thread. */
    static final int MAX_EVENT_LOOP_TEXT_LENGTH = 32 * 1024;

    /** About the syntax tree and the plan of a list of short numbers. */
    private static final long ESTIMATED_BYTES_PER_CHARACTER = 150;

    static final int MAX_DISPLAY_LENGTH = 2000;
    private static final int ERROR_EXCERPT_LENGTH = 80;

    private final RequestText text;
    private final int offset;
    private final @Nullable StatementSource preparedSource;
    private final long startNanos;
    private @Nullable BatchedQuery batchedQuery;
    private int replayCount;
    private @Nullable TransactionReplay replay;
    private @Nullable StatementTrace originalTrace;
    private int endOffset;
    private boolean hasNextStatement;
    private boolean isRefusedBatch;
    private boolean isStepwise;
    private @Nullable StatementSource source;
    private @Nullable Plan plan;
    private @Nullable Object @Nullable [] parameters;

    /** The text of the statement that EXECUTE names, whose plan this request has. */
    private @Nullable String namedSql;

    /** The statement as the client's character set reads it, if that differs from its part of {@link #text}. */
    private @Nullable String transcodedSql;

    private List<String> boundVariableNames = List.of();
    private @Nullable String soleColumnLabel;
    private @Nullable MemoryAccount syntaxMemory;
    private LargeStatementQueue.@Nullable Admission admission;
    private @Nullable PlanReservation planReservation;

    private StatementRequest(RequestText text, int offset, @Nullable StatementSource source) {
        this(text, offset, source, System.nanoTime());
    }

    private StatementRequest(RequestText text, int offset, @Nullable StatementSource source, long startNanos) {
        this.startNanos = startNanos;
        this.text = text;
        this.offset = offset;
        this.endOffset = text.getMaxLength();
        this.source = source;
        this.preparedSource = source;
    }

    static StatementRequest ofText(RequestText text, int offset) {
        return new StatementRequest(text, offset, null);
    }

    static StatementRequest ofQuery(BatchedQuery query) {
        StatementRequest request = new StatementRequest(query.getText(), 0, null, query.getArrivalNanos());
        request.batchedQuery = query;
        return request;
    }

    static StatementRequest ofPrepared(PreparedStatement statement, @Nullable Object[] parameters) {
        return new StatementRequest(statement.getText(), 0, statement.bindParameters(parameters));
    }

    static StatementRequest ofSource(RequestText text, int offset, StatementSource source) {
        return new StatementRequest(text, offset, source);
    }

    static StatementRequest ofReplay(RecordedStatement statement, TransactionReplay replay) {
        StatementRequest request =
                new StatementRequest(statement.text(), statement.trace().offset(), statement.preparedSource());
        request.replay = replay;
        request.isStepwise = statement.isStepwise();
        request.originalTrace = statement.trace();
        return request;
    }

    /** Returns this statement for another execution, after {@code newReplayCount} replays of its transaction. */
    StatementRequest createRepetition(int newReplayCount) {
        StatementRequest request = new StatementRequest(text, offset, preparedSource, startNanos);
        request.replayCount = newReplayCount;
        request.isStepwise = isStepwise;
        return request;
    }

    /** Returns this CALL for another execution from its start, with the given {@link #isStepwise}. */
    StatementRequest createCallRepetition(boolean newIsStepwise) {
        StatementRequest request = createRepetition(replayCount + 1);
        request.isStepwise = newIsStepwise;
        return request;
    }

    /** Returns whether the statement is a CALL that only evaluates its arguments, or a segment that uses no data. */
    boolean isStepwise() {
        return preparedSource instanceof CallStep step ? step.position().isStepwise() : isStepwise;
    }

    RecordedStatement toRecordedStatement(StatementTrace trace) {
        return new RecordedStatement(text, preparedSource, isStepwise, trace);
    }

    /** Estimates what a record retains. The statements of one request share its text. */
    long estimateSizeBytes(boolean isFirstOfRecord) {
        long sizeBytes = offset == 0 || isFirstOfRecord ? text.getMaxLength() : 0;
        if (preparedSource != null) {
            for (Object parameter : preparedSource.getParameters()) {
                sizeBytes += Values.estimateSizeBytes(parameter);
            }
        }
        return sizeBytes;
    }

    /** Returns the replay that executes this statement, or null if the client is waiting for its response. */
    @Nullable
    TransactionReplay findReplay() {
        return replay;
    }

    boolean isReplay() {
        return replay != null;
    }

    /** Returns the trace of the execution that this one replays, or null. */
    @Nullable
    StatementTrace findOriginalTrace() {
        return originalTrace;
    }

    /** Returns whether the request has several statements although its connection did not allow that. */
    boolean isRefusedBatch() {
        return isRefusedBatch;
    }

    int getReplayCount() {
        return replay == null ? replayCount : replay.getReplayCount();
    }

    /** Returns null unless the statement is part of a CALL that takes several. */
    @Nullable
    CallStep findCallStep() {
        return preparedSource instanceof CallStep step ? step : null;
    }

    /** Returns the variables that EXECUTE has bound to the placeholders, or an empty list for any other statement. */
    List<String> getBoundVariableNames() {
        return boundVariableNames;
    }

    RequestText getRequestText() {
        return text;
    }

    int getOffset() {
        return offset;
    }

    int getEndOffset() {
        return endOffset;
    }

    /** Makes {@link #getPlan} return a plan for {@code catalog}. */
    Plan resolvePlan(Session session, Catalog catalog, boolean canBlock) {
        if (plan == null || plan.catalogVersion() != catalog.getVersion()) {
            if (source instanceof CallStep step && step.syntax() instanceof SessionStatement.Execute execute) {
                source = bindNamedStatement(execute, session);
            }
            Plan newPlan = source == null
                    ? planText(session, catalog, canBlock)
                    : planSource(source, session, catalog, canBlock);
            releasePlan();
            newPlan.reservation().addHolder();
            planReservation = newPlan.reservation();
            plan = newPlan;
            if (admission != null) {
                admission.setSize(
                        planReservation.getSizeBytes() + (syntaxMemory == null ? 0 : syntaxMemory.getUsedBytes()));
            }
        }
        return plan;
    }

    Plan getPlan() {
        return requireNonNull(plan);
    }

    /** Returns null until planning has succeeded. */
    @Nullable
    Plan findPlan() {
        return plan;
    }

    boolean isRollback() {
        return plan != null && plan.syntax() instanceof SessionStatement.Rollback;
    }

    /** Returns whether the client takes any error of the statement for the failure of its transaction. */
    boolean onlyEndsTransaction() {
        return plan != null
                && (plan.syntax() instanceof SessionStatement.Commit
                        || plan.syntax() instanceof SessionStatement.Begin);
    }

    @Nullable
    Object[] getParameters() {
        return requireNonNull(parameters);
    }

    ResultDescription getResultDescription() {
        ResultDescription planned = getPlan().description();
        return soleColumnLabel == null ? planned : planned.renameSoleColumn(soleColumnLabel);
    }

    /** Returns a read barrier that was requested after the statement had arrived, or null. */
    @Nullable
    CompletableFuture<@Nullable Void> findBarrier() {
        return batchedQuery == null ? null : batchedQuery.getBarrier();
    }

    /** See {@link BatchedQuery#findBlockedControl}. */
    @Nullable
    ExecutionControl findBlockedControl() {
        return batchedQuery == null ? null : batchedQuery.findBlockedControl();
    }

    long getStartNanos() {
        return startNanos;
    }

    boolean isLarge() {
        return endOffset - offset > MAX_EVENT_LOOP_TEXT_LENGTH;
    }

    boolean hasNextStatement() {
        return hasNextStatement;
    }

    /** Returns the permission to parse a large text. It counts in {@code queue} until {@link #releaseMemory}. */
    CompletableFuture<?> requestAdmission(LargeStatementQueue queue) {
        if (admission == null) {
            admission = queue.requestAdmission(ESTIMATED_BYTES_PER_CHARACTER * (endOffset - offset));
        }
        return admission.getGrant();
    }

    void releaseMemory() {
        releaseSyntaxAndPlan();
        if (admission != null) {
            admission.leaveQueue();
            admission = null;
        }
    }

    private void releaseSyntaxAndPlan() {
        releasePlan();
        if (syntaxMemory != null) {
            syntaxMemory.reset();
        }
    }

    StatementRequest createNextRequest() {
        return ofText(text, endOffset);
    }

    StatementDigest getDigest(DigestTable table, @Nullable String database) {
        if (plan == null) {
            return table.getOverflowDigest();
        }
        StatementDigest digest = plan.workHistory().findDigest();
        if (digest == null) {
            String ownSql = findOwnSql();
            digest = ownSql == null
                    ? table.getDigest(
                            database, text.getString(), offset, getTextEnd(), plan.parserOptions(), startNanos)
                    : table.getDigest(database, ownSql, 0, ownSql.length(), plan.parserOptions(), startNanos);
            plan.workHistory().setDigest(digest);
        }
        return digest;
    }

    /** Returns the whole text without its terminator. */
    String getText() {
        return CharMatcher.whitespace()
                .or(CharMatcher.is(';'))
                .trimFrom(Objects.requireNonNullElseGet(findOwnSql(), this::getReceivedSql));
    }

    /** Returns the text for the process list, unless it may contain a password. */
    String getDisplayText() {
        Plan currentPlan = plan;
        if (currentPlan == null
                || currentPlan.syntax() instanceof AccountStatement
                || currentPlan.syntax() instanceof ReplicaStatement
                || currentPlan.syntax() instanceof SessionStatement.Prepare) {
            return "<redacted>";
        }
        String sql = transcodedSql;
        return sql == null
                ? text.getString().substring(offset, Math.min(getTextEnd(), offset + MAX_DISPLAY_LENGTH))
                : Ascii.truncate(sql, MAX_DISPLAY_LENGTH, "");
    }

    private @Nullable String findOwnSql() {
        return namedSql == null ? transcodedSql : namedSql;
    }

    private String getReceivedSql() {
        return text.getString().substring(offset, getTextEnd());
    }

    private int getTextEnd() {
        return Math.min(endOffset, text.getString().length());
    }

    private Plan planText(Session session, Catalog catalog, boolean canBlock) {
        PlanningSettings settings = session.getState().getPlanningSettings();
        StatementShape shape =
                session.getEngine().getPlanCache().getShapes().getShape(text, offset, settings.parserOptions());
        endOffset = shape.getEndOffset();
        hasNextStatement = shape.hasNextStatement();
        shape = transcodeShape(shape, session, settings);
        Plan attachedPlan = TemplatePlan.findPlan(shape, settings, catalog, startNanos);
        if (attachedPlan == null) {
            return planShape(shape, session, createPlanRequest(session, catalog, canBlock));
        }
        parameters = shape.getParameterValues();
        return attachedPlan;
    }

    private StatementShape transcodeShape(StatementShape shape, Session session, PlanningSettings settings) {
        CharacterSet clientSet = session.getVariables().getStatementSettings().clientCharacterSet();
        CharacterSet connectionSet = settings.collation().getCharacterSet();
        if (!text.needsTranscoding(clientSet, settings.collation())) {
            return shape;
        }
        String receivedSql = getReceivedSql();
        String sql = ClientText.transcode(receivedSql, clientSet, connectionSet, settings.parserOptions());
        if (sql.equals(receivedSql)) {
            return shape;
        }
        transcodedSql = sql;
        return StatementShape.scan(sql, 0, settings.parserOptions());
    }

    private Plan planSource(StatementSource boundSource, Session session, Catalog catalog, boolean canBlock) {
        Plan newPlan =
                boundSource.getPlan(session.getEngine().getPlanCache(), createPlanRequest(session, catalog, canBlock));
        parameters = boundSource.getConvertedParameters();
        return newPlan;
    }

    private PlanRequest createPlanRequest(Session session, Catalog catalog, boolean canBlock) {
        return new PlanRequest(catalog, session.getState(), session.getAccount(catalog), canBlock, startNanos);
    }

    /** A replay repeats the original decision, whatever COM_SET_OPTION has chosen since. */
    private boolean allowsBatch(Session session) {
        if (originalTrace == null) {
            return session.isMultiStatementsAllowed();
        }
        SqlException error = originalTrace.transientError();
        return error == null || error.getCode() != ErrorCode.PARSE_ERROR;
    }

    private Plan planShape(StatementShape shape, Session session, PlanRequest request) {
        soleColumnLabel = shape.getSoleColumnLabel();
        if (hasNextStatement && !allowsBatch(session)) {
            isRefusedBatch = true;
            // The semicolon can be inside a stored program, whose own error is the useful one.
            var _ = shape.parse();
            String sql = text.getString();
            String excerpt = sql.substring(endOffset, Math.min(sql.length(), endOffset + ERROR_EXCERPT_LENGTH));
            throw new SqlException(
                    ErrorCode.PARSE_ERROR,
                    "You have an error in your SQL syntax; the connection does not allow multiple statements",
                    excerpt.strip(),
                    1);
        }
        if (isLarge()) {
            releaseSyntaxAndPlan();
            syntaxMemory = SyntaxSize.reserveTree(shape.getSkippedTokenCount());
        }
        TextStatement statement = new TextStatement(shape, request.state().getPlanningSettings());
        Plan cachedPlan = statement.findCachedPlan(session.getEngine().getPlanCache(), request);
        if (cachedPlan != null) {
            source = statement;
            parameters = statement.getParameters();
            return cachedPlan;
        }
        source = statement.getSyntax() instanceof SessionStatement.Execute execute
                ? bindNamedStatement(execute, session)
                : statement;
        return planSource(source, session, request.catalog(), request.canBlock());
    }

    private void releasePlan() {
        PlanReservation held = planReservation;
        planReservation = null;
        if (held != null) {
            held.removeHolder();
        }
    }

    private StatementSource bindNamedStatement(SessionStatement.Execute execute, Session session) {
        PreparedStatement statement = session.getPreparedStatements().getNamedStatement(execute.name(), "EXECUTE");
        if (execute.variableNames().size() != statement.getParameterCount()) {
            throw new SqlException(ErrorCode.WRONG_ARGUMENTS, "EXECUTE");
        }
        namedSql = statement.getSql();
        boundVariableNames = execute.variableNames();
        return statement.bindVariables(execute.variableNames().stream()
                .map(session.getState().getUserVariables()::getValue)
                .toList());
    }
}
