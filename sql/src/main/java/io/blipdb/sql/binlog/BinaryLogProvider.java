package io.blipdb.sql.binlog;

import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.ReplicaStatement;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives an engine its binary log, and the statements that control the following of a source. */
public interface BinaryLogProvider {
    BinaryLog openLog(CatalogTransactions catalogs);

    ExecutableStatement planReplicaStatement(ReplicaStatement statement, PlanningContext planning);

    /** Returns the row of SHOW REPLICA STATUS, or null unless a source is configured. */
    @Nullable
    Object @Nullable [] findReplicaStatus(List<String> columnNames, StatementContext context);
}
