package io.blipdb.sql.metadata;

import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement.Kind;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** SHOW BINARY LOG STATUS and SHOW BINARY LOGS. */
final class BinaryLogRows {
    private BinaryLogRows() {}

    static ShowPlan planStatus(String[] columnNames) {
        return new ShowPlan(Kind.LOCAL, createColumns(columnNames), (context, rows) -> {
            SessionMetadata.LogStatus status = context.getSessionMetadata().awaitLogStatus();
            if (status != null) {
                checkPrivilege(context);
                rows.addRow(status.fileName(), status.offset(), "", "", status.gtidSet());
            }
        });
    }

    static ShowPlan planFiles(String[] columnNames) {
        return new ShowPlan(Kind.LOCAL, createColumns(columnNames), (context, rows) -> {
            Map<String, Long> sizes = context.getSessionMetadata().awaitLogFileSizes();
            checkPrivilege(context);
            if (sizes.isEmpty()) {
                throw new SqlException(ErrorCode.NO_BINARY_LOGGING);
            }
            sizes.forEach((name, sizeBytes) -> rows.addRow(name, sizeBytes, "No"));
        });
    }

    /** The second column of both statements is a number. */
    private static List<ResultColumn> createColumns(String[] names) {
        List<ResultColumn> columns = new ArrayList<>(ShowPlanner.createTextColumns(names));
        columns.set(1, new ResultColumn(names[1], SqlType.BIGINT_UNSIGNED));
        return columns;
    }

    private static void checkPrivilege(StatementContext context) {
        Account account = context.getSessionMetadata().getAccount();
        if (!account.hasPrivilege(Privilege.SUPER, PrivilegeScope.GLOBAL)) {
            AccessControl.checkPrivilege(account, RequiredPrivilege.ofGlobal(Privilege.REPLICATION_CLIENT));
        }
    }
}
