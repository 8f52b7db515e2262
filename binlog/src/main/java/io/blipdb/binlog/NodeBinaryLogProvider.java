package io.blipdb.binlog;

import io.blipdb.binlog.changestream.LocalBinaryLog;
import io.blipdb.binlog.changestream.LogWriter;
import io.blipdb.binlog.follower.PasswordCipher;
import io.blipdb.binlog.follower.ReplicaCommand;
import io.blipdb.binlog.follower.ReplicaStatus;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.binlog.BinaryLog;
import io.blipdb.sql.binlog.BinaryLogProvider;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.ReplicaStatement;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Connects this module to the engine of a node.
 *
 * @param writer the sink of the commits of {@code manager}
 * @param cipher encrypts the password of a source
 */
public record NodeBinaryLogProvider(TransactionManager manager, LogWriter writer, PasswordCipher cipher)
        implements BinaryLogProvider {
    @Override
    public BinaryLog openLog(CatalogTransactions catalogs) {
        return new LocalBinaryLog(catalogs, writer);
    }

    @Override
    public ExecutableStatement planReplicaStatement(ReplicaStatement statement, PlanningContext planning) {
        return new ReplicaCommand(statement, planning, cipher);
    }

    @Override
    public @Nullable Object @Nullable [] findReplicaStatus(List<String> columnNames, StatementContext context) {
        return ReplicaStatus.findRow(columnNames, manager, context);
    }
}
