package io.blipdb.binlog.follower;

import io.blipdb.binlog.follower.FollowerRecords.Control;
import io.blipdb.binlog.follower.FollowerRecords.Heartbeat;
import io.blipdb.binlog.source.SourcePosition;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.executor.StatementContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The row of SHOW REPLICA STATUS, which is the same on every node. */
public final class ReplicaStatus {
    private static final int CONNECTION_ERROR_NUMBER = 2003;

    private ReplicaStatus() {}

    /** Returns null unless a source is configured. Columns that do not apply are empty. */
    public static @Nullable Object @Nullable [] findRow(
            List<String> columnNames, TransactionManager manager, StatementContext context) {
        context.requireWorkerThread();
        Map<String, @Nullable Object> values = manager.executeBlocking(ReplicaStatus::readValues);
        if (values.isEmpty()) {
            return null;
        }
        Account account = context.getSessionMetadata().getAccount();
        if (!account.hasPrivilege(Privilege.SUPER, PrivilegeScope.GLOBAL)) {
            AccessControl.checkPrivilege(account, RequiredPrivilege.ofGlobal(Privilege.REPLICATION_CLIENT));
        }
        @Nullable Object[] row = new Object[columnNames.size()];
        for (int index = 0; index < row.length; index++) {
            Object value = values.getOrDefault(columnNames.get(index), "");
            row[index] = value == null ? null : value.toString();
        }
        return row;
    }

    private static Map<String, @Nullable Object> readValues(Transaction transaction) {
        Map<String, @Nullable Object> values = new HashMap<>();
        var records = new FollowerRecords(transaction);
        Control control = records.findControl();
        if (control == null) {
            return values;
        }
        SourcePosition position = records.getProgress().position();
        boolean isRunning = control.run() != null;
        Heartbeat heartbeat = isRunning ? records.findHeartbeat() : null;
        boolean isConnected = heartbeat != null && heartbeat.connected();
        String connectionError = heartbeat == null ? "" : heartbeat.connectionError();
        values.put("Replica_IO_State", heartbeat == null ? "" : "Running on " + heartbeat.nodeName());
        values.put("Source_Host", control.source().host());
        values.put("Source_User", control.source().user());
        values.put("Source_Port", control.source().port());
        values.put("Source_SSL_Allowed", control.source().tls().isRequired() ? "Yes" : "No");
        values.put("Source_SSL_CA_File", control.source().tls().authorityFile());
        values.put("Source_SSL_Verify_Server_Cert", control.source().tls().verifiesHostName() ? "Yes" : "No");
        values.put("Source_Log_File", position.file());
        values.put("Relay_Source_Log_File", position.file());
        values.put("Read_Source_Log_Pos", position.offset());
        values.put("Exec_Source_Log_Pos", position.offset());
        values.put("Executed_Gtid_Set", position.gtidSet());
        values.put("Auto_Position", position.usesGtids() ? 1 : 0);
        values.put("Replica_IO_Running", isConnected ? "Yes" : isRunning ? "Connecting" : "No");
        values.put("Replica_SQL_Running", isRunning ? "Yes" : "No");
        values.put("Seconds_Behind_Source", heartbeat != null && isConnected ? heartbeat.lagSeconds() : null);
        values.put("Last_Errno", control.errorNumber());
        values.put("Last_Error", control.errorMessage());
        values.put("Last_SQL_Errno", control.errorNumber());
        values.put("Last_SQL_Error", control.errorMessage());
        values.put("Last_IO_Errno", connectionError.isEmpty() ? 0 : CONNECTION_ERROR_NUMBER);
        values.put("Last_IO_Error", connectionError);
        return values;
    }
}
