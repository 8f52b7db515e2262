package io.blipdb.sql.session;

import com.google.common.base.CharMatcher;
import com.google.common.util.concurrent.RateLimiter;
import io.blipdb.sql.parser.LiteralRedaction;
import io.blipdb.sql.parser.RequestText;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.variable.StatementSettings;
import io.blipdb.sql.session.variable.SystemVariable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the statements that take longer than {@code long_query_time}, waits and commit included. */
final class SlowQueryLog {
    private static final Logger LOG = LoggerFactory.getLogger(SlowQueryLog.class);
    /** A blip makes thousands of statements slow at once. All are counted, but the log must stay readable. */
    private static final RateLimiter LINES_PER_SECOND = RateLimiter.create(1);

    private static final AtomicLong SUPPRESSED_COUNT = new AtomicLong();

    private SlowQueryLog() {}

    static boolean isSlow(StatementSettings settings, long elapsedNanos) {
        return elapsedNanos > settings.slowStatementNanos();
    }

    /** Records the slow statement at {@code offset} of {@code text}. {@code plan} is null if it was not understood. */
    static void recordStatement(Session session, RequestText text, int offset, @Nullable Plan plan, long elapsedNanos) {
        session.getEngine().getCounter(StatusCounter.SLOW_STATEMENTS).increment();
        if (!session.getVariables().isEnabled(SystemVariable.SLOW_QUERY_LOG)) {
            return;
        }
        if (!LINES_PER_SECOND.tryAcquire()) {
            SUPPRESSED_COUNT.incrementAndGet();
        } else {
            long suppressedCount = SUPPRESSED_COUNT.getAndSet(0);
            LOG.info(
                    "Slow statement{}: {} ms, connection {}, user {}, database {}: {}",
                    suppressedCount == 0 ? "" : " (%d earlier ones not logged)".formatted(suppressedCount),
                    TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
                    session.getId(),
                    toSingleLine(session.getUserName()),
                    toSingleLine(String.valueOf(session.getState().getDatabase())),
                    toSingleLine(redactText(text, offset, plan)));
        }
    }

    private static String toSingleLine(String text) {
        return CharMatcher.whitespace().or(CharMatcher.javaIsoControl()).trimAndCollapseFrom(text, ' ');
    }

    /** Returns the text for a log, which keeps no literals. A statement that was not understood may have unquoted ones. */
    private static String redactText(RequestText text, int offset, @Nullable Plan plan) {
        return plan == null
                ? "<redacted>"
                : LiteralRedaction.redactStatement(
                        text.getString(), offset, plan.parserOptions(), StatementRequest.MAX_DISPLAY_LENGTH);
    }
}
