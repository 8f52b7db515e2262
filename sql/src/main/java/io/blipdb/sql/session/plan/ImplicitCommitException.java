package io.blipdb.sql.session.plan;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.error.ParsePhaseException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.Statement;

/** A planning error that MySQL reports only after the statement's implicit commit. */
public final class ImplicitCommitException extends SqlException {
    private static final long serialVersionUID = 1;

    private final boolean releasesTableLocks;

    private ImplicitCommitException(SqlException error, boolean releasesTableLocks) {
        super(requireNonNull(error.getMessage()), error.getCode());
        this.releasesTableLocks = releasesTableLocks;
    }

    /** Returns whether MySQL also releases the session's table locks before it reports the error. */
    public boolean releasesTableLocks() {
        return releasesTableLocks;
    }

    /** Returns the planning {@code error} of {@code syntax}, as an instance of this class if a commit precedes it. */
    static SqlException classifyError(SqlException error, Statement syntax) {
        return commitsImplicitly(syntax) && !precedesCommit(error)
                ? new ImplicitCommitException(error, syntax instanceof SessionStatement.LockTables)
                : error;
    }

    private static boolean commitsImplicitly(Statement syntax) {
        return switch (syntax) {
            case SchemaStatement.CreateTable create -> !create.temporary();
            case SchemaStatement.CreateTableLike create -> !create.temporary();
            case SchemaStatement.DropTable drop -> !drop.temporary();
            case SchemaStatement _, SessionStatement.LockTables _ -> true;
            default -> false;
        };
    }

    /** Returns whether MySQL's parser reports {@code error}, or MySQL does not have it. */
    private static boolean precedesCommit(SqlException error) {
        return switch (error.getCode()) {
            case PARSE_ERROR,
                    NO_DB_ERROR,
                    NONUNIQ_TABLE,
                    UNRESOLVED_TABLE_LOCK,
                    INCORRECT_GLOBAL_LOCAL_VAR,
                    UNKNOWN_SYSTEM_VARIABLE,
                    UNKNOWN_COLLATION,
                    UNKNOWN_CHARACTER_SET,
                    VIEW_SELECT_VARIABLE,
                    WRONG_PARAMCOUNT_TO_NATIVE_FCT,
                    NOT_SUPPORTED_YET -> true;
            default -> error instanceof ParsePhaseException || error.isTransient();
        };
    }
}
