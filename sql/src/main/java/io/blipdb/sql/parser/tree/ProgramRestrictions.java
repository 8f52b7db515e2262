package io.blipdb.sql.parser.tree;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Which statements a stored program may contain. */
public final class ProgramRestrictions {
    private ProgramRestrictions() {}

    /** Throws if no kind of program may contain {@code statement}. */
    public static void checkInProgram(Statement statement) {
        String name = switch (statement) {
            case SessionStatement.LockTables _ -> "LOCK";
            case SessionStatement.UnlockTables _ -> "UNLOCK";
            case SessionStatement.Use _ -> "USE";
            case WriteStatement.LoadData _ -> "LOAD DATA";
            case SchemaStatement.CreateView view when view.mode() == SchemaStatement.ViewMode.ALTER -> "ALTER VIEW";
            default -> null;
        };
        if (name != null) {
            throw new SqlException(ErrorCode.SP_BADSTATEMENT, name);
        }
    }

    /** Returns the error for {@code statement} in a function or trigger, or in a procedure that one calls. Null if it may run there. */
    public static @Nullable SqlException findNestingError(Statement statement, ProgramKind kind) {
        if (returnsResultSet(statement)) {
            return new SqlException(ErrorCode.SP_NO_RETSET, Ascii.toLowerCase(kind.name()));
        }
        return switch (statement) {
            case Statement.ProgramQuery _, Statement.Call _, WriteStatement _, SessionStatement.Do _ -> null;
            case SessionStatement.SetVariables set ->
                set.items().stream()
                        .map(ProgramRestrictions::findAssignmentError)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            case SessionStatement.Prepare _, SessionStatement.Execute _, SessionStatement.Deallocate _ ->
                new SqlException(ErrorCode.STMT_NOT_ALLOWED_IN_SF_OR_TRG, "Dynamic SQL");
            case SessionStatement.Flush _, SessionStatement.FlushWithReadLock _ ->
                new SqlException(ErrorCode.STMT_NOT_ALLOWED_IN_SF_OR_TRG, "FLUSH");
            case SchemaStatement schema
            when isTemporaryDefinition(schema) ->
                SqlException.unsupported("creating or dropping a temporary table within a function or trigger");
            case SchemaStatement _,
                    AccountStatement _,
                    ReplicaStatement _,
                    SessionStatement.Begin _,
                    SessionStatement.Commit _,
                    SessionStatement.Rollback _ -> new SqlException(ErrorCode.COMMIT_NOT_ALLOWED_IN_SF_OR_TRG);
            default ->
                SqlException.unsupported("savepoints, KILL, SET ROLE and SET TRANSACTION within a function or trigger");
        };
    }

    public static boolean returnsResultSet(Statement statement) {
        return switch (statement) {
            case Query _,
                    ShowStatement _,
                    Statement.Explain _,
                    Statement.ExplainAnalyze _,
                    SchemaStatement.MaintainTable _ -> true;
            case WriteStatement.Insert insert -> !insert.returning().isEmpty();
            case WriteStatement.Delete delete -> !delete.returning().isEmpty();
            default -> false;
        };
    }

    private static @Nullable SqlException findAssignmentError(SetItem item) {
        if (!(item instanceof SetItem.SetSystemVariable set)) {
            return null;
        }
        if (set.name().equals("autocommit")) {
            return new SqlException(ErrorCode.SP_CANT_SET_AUTOCOMMIT);
        }
        return set.scope() == VariableScope.GLOBAL || set.scope() == VariableScope.PERSIST
                ? SqlException.unsupported("SET GLOBAL within a function or trigger")
                : null;
    }

    private static boolean isTemporaryDefinition(SchemaStatement statement) {
        return switch (statement) {
            case SchemaStatement.CreateTable create -> create.temporary();
            case SchemaStatement.CreateTableLike create -> create.temporary();
            case SchemaStatement.DropTable drop -> drop.temporary();
            default -> false;
        };
    }
}
