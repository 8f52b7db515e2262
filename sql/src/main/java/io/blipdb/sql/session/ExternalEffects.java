package io.blipdb.sql.session;

import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.Query;
import io.blipdb.sql.parser.tree.ReplicaStatement;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.parser.tree.SessionStatement;
import io.blipdb.sql.parser.tree.SetItem;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.session.plan.Plan;

/** Identifies the statements whose effects neither a rollback nor a restoration of the session's settings undoes. */
final class ExternalEffects {
    private ExternalEffects() {}

    /** Named locks and LOAD DATA LOCAL are detected during the execution instead. */
    static boolean hasExternalEffect(Plan plan) {
        return switch (plan.syntax()) {
            case SchemaStatement _,
                    AccountStatement _,
                    ReplicaStatement _,
                    SessionStatement.Kill _,
                    SessionStatement.ResetPersist _,
                    SessionStatement.LockTables _,
                    SessionStatement.FlushWithReadLock _,
                    SessionStatement.UnlockTables _ -> true;
            case SessionStatement.SetTransaction set -> exceedsSession(set.scope());
            case SessionStatement.SetVariables set -> set.items().stream().anyMatch(ExternalEffects::exceedsSession);
            default -> plan.isDefinition();
        };
    }

    /** Returns whether the statement changes the schema, the accounts or the settings that all sessions share. */
    static boolean changesCluster(Plan plan) {
        return switch (plan.syntax()) {
            case Query _, WriteStatement _ -> false;
            case AccountStatement _, ReplicaStatement _, SessionStatement.ResetPersist _ -> true;
            case SessionStatement.SetTransaction _, SessionStatement.SetVariables _ -> hasExternalEffect(plan);
            case SessionStatement.Flush flush -> flush.targets().contains(SessionStatement.FlushTarget.PRIVILEGES);
            case SchemaStatement _ -> plan.isDefinition();
            default -> false;
        };
    }

    private static boolean exceedsSession(SetItem item) {
        return item instanceof SetItem.SetSystemVariable set && exceedsSession(set.scope());
    }

    private static boolean exceedsSession(VariableScope scope) {
        return scope != VariableScope.UNSPECIFIED && scope != VariableScope.SESSION;
    }
}
