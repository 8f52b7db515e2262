package io.blipdb.sql.expression;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.ConversionContext;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Evaluates the expressions of a table definition without a session. Invalid data is always an error. Immutable. */
public class StrictEvaluationContext implements EvaluationContext {
    private final ZoneId timeZone;
    private final Instant statementTime;
    private final Predicate<String> sqlMode;

    private final @Nullable ConversionContext chargedStatement;

    /** Creates a context without limits on memory and work. */
    public StrictEvaluationContext(ZoneId timeZone, Instant statementTime, Predicate<String> sqlMode) {
        this(timeZone, statementTime, sqlMode, null);
    }

    /** Takes the time zone, time and SQL mode of {@code session}, and charges it for memory and work. */
    public StrictEvaluationContext(ConversionContext session) {
        this(session.getTimeZone(), session.getStatementTime(), session::hasSqlMode, session);
    }

    private StrictEvaluationContext(
            ZoneId timeZone,
            Instant statementTime,
            Predicate<String> sqlMode,
            @Nullable ConversionContext chargedStatement) {
        this.timeZone = timeZone;
        this.statementTime = statementTime;
        this.sqlMode = sqlMode;
        this.chargedStatement = chargedStatement;
    }

    @Override
    public void reserveValueMemory(Object producer, long sizeBytes) {
        if (chargedStatement != null) {
            chargedStatement.reserveValueMemory(producer, sizeBytes);
        }
    }

    @Override
    public void countComparisons(long comparisonCount) {
        if (chargedStatement != null) {
            chargedStatement.countComparisons(comparisonCount);
        }
    }

    @Override
    public ZoneId getTimeZone() {
        return timeZone;
    }

    @Override
    public Instant getStatementTime() {
        return statementTime;
    }

    @Override
    public boolean hasSqlMode(String name) {
        return sqlMode.test(name);
    }

    @Override
    public boolean isStrict() {
        return true;
    }

    @Override
    public void addWarning(ErrorCode code, String message) {
        // There is no client to receive it.
    }

    @Override
    public @Nullable Object getParameter(int index) {
        throw SqlException.unsupported("parameters in a table definition");
    }

    /** Caches nothing, because threads share this context. */
    @Override
    public Map<Object, Object> getExecutionCache() {
        return new HashMap<>();
    }

    @Override
    public SessionAccess getSession() {
        throw SqlException.unsupported("session functions in the default of an added column");
    }
}
