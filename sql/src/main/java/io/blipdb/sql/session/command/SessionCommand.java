package io.blipdb.sql.session.command;

import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A planned statement that acts on its session.
 *
 * @param commitsFirst whether the open transaction commits before {@code action} runs
 */
public record SessionCommand(
        ExecutableStatement.Kind kind, boolean commitsFirst, BiConsumer<CommandContext, ResultSink> action)
        implements ExecutableStatement {
    public SessionCommand(ExecutableStatement.Kind kind, boolean commitsFirst, Consumer<CommandContext> action) {
        this(kind, commitsFirst, (context, _) -> action.accept(context));
    }

    static SessionCommand ofLocal(Consumer<CommandContext> action) {
        return new SessionCommand(ExecutableStatement.Kind.LOCAL, false, action);
    }

    public static SessionCommand afterCommit(Consumer<CommandContext> action) {
        return new SessionCommand(ExecutableStatement.Kind.LOCAL, true, action);
    }

    @Override
    public ExecutableStatement.Kind getKind() {
        return kind;
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        action.accept((CommandContext) context, sink);
    }
}
