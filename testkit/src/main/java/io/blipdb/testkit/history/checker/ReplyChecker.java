package io.blipdb.testkit.history.checker;

import com.google.common.collect.Lists;
import io.blipdb.testkit.history.checker.Violations.Kind;
import io.blipdb.testkit.history.client.Event;
import io.blipdb.testkit.history.client.JdbcConnection;
import io.blipdb.testkit.history.client.Operation;
import io.blipdb.testkit.history.client.Operation.Exchange;
import io.blipdb.testkit.history.client.Operation.Outcome;
import java.util.List;
import java.util.regex.Pattern;

/** Checks each operation by itself against the documented errors. */
public final class ReplyChecker {
    private static final Pattern WRITE_OR_LOCK = Pattern.compile("INSERT|UPDATE|DELETE|REPLACE|ALTER|FOR SHARE");

    private ReplyChecker() {}

    public static void checkReplies(List<Operation> history, ErrorPolicy policy, Violations violations) {
        for (Operation operation : history) {
            int errorCode = operation.errorCode();
            boolean outageError = errorCode == Operation.NOT_PRIMARY || errorCode == Operation.CONNECTION_LOST;
            if (operation.outcome() == Outcome.COMMITTED) {
                operation
                        .getEvents(Event.WrongAnswer.class)
                        .forEach(
                                answer -> violations.add(Kind.WRONG_ANSWER, answer.description() + " in " + operation));
            } else if (operation.endNanos() - operation.startNanos() >= JdbcConnection.SOCKET_TIMEOUT.toNanos()) {
                violations.add(Kind.UNAVAILABLE, "no reply to " + operation);
            } else if (errorCode == Operation.CONFLICT
                    && !isWriteTransaction(operation)
                    && !policy.allowsReadOnlyConflict(operation)
                    && !policy.allowsNodeCrashesError(operation)) {
                violations.add(Kind.UNEXPECTED_ERROR, "conflict in the read-only or autocommit " + operation);
            } else if (outageError ? !policy.allowsOutageError(operation) : operation.hasNodeError()) {
                violations.add(Kind.UNEXPECTED_ERROR, operation.toString());
            }
        }
    }

    /** Returns whether {@code operation} is an explicit transaction that writes or locks. */
    static boolean isWriteTransaction(Operation operation) {
        List<String> statements = Lists.transform(operation.exchanges(), Exchange::sql);
        return statements.contains("BEGIN") && statements.stream().anyMatch(WRITE_OR_LOCK.asPredicate());
    }
}
