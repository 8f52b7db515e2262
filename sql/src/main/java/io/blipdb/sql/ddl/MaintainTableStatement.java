package io.blipdb.sql.ddl;

import com.google.common.base.Ascii;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.NameResolver;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.executor.ExecutableStatement;
import io.blipdb.sql.executor.ExecutableStatement.Kind;
import io.blipdb.sql.executor.ResultColumn;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.planner.optimizer.PlanningContext;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import java.util.stream.Stream;

/**
 * CHECK, ANALYZE, OPTIMIZE and REPAIR TABLE. Only CHECK has work to do: the store compacts itself and estimates sizes
 * on demand.
 */
final class MaintainTableStatement implements ExecutableStatement {
    private final String operation;
    private final List<QualifiedName> names;
    private final Catalog catalog;

    MaintainTableStatement(SchemaStatement.MaintainTable statement, PlanningContext planning) {
        this.operation = Ascii.toLowerCase(statement.operation().name());
        this.names = statement.names().stream()
                .map(new NameResolver(planning.getDefaultDatabase())::resolveTable)
                .toList();
        this.catalog = planning.getCatalog();
        for (QualifiedName name : names) {
            planning.requirePrivilege(RequiredPrivilege.ofTable(Privilege.SELECT, name.database(), name.name()));
            if (!operation.equals("check")) {
                planning.requirePrivilege(RequiredPrivilege.ofTable(Privilege.INSERT, name.database(), name.name()));
            }
        }
    }

    @Override
    public Kind getKind() {
        return Kind.READ;
    }

    @Override
    public boolean commitsFirst() {
        return true;
    }

    @Override
    public List<ResultColumn> getResultColumns() {
        return Stream.of("Table", "Op", "Msg_type", "Msg_text")
                .map(name -> new ResultColumn(name, SqlType.ofVarchar(255)))
                .toList();
    }

    @Override
    public void execute(StatementContext context, ResultSink sink) {
        for (QualifiedName name : names) {
            Table table = catalog.findTable(name);
            if (table == null && !(operation.equals("check") && catalog.findView(name) != null)) {
                addMessage(name, "Error", ErrorCode.NO_SUCH_TABLE.formatMessage(name.database(), name.name()), sink);
                addMessage(name, "status", "Operation failed", sink);
            } else if (operation.equals("repair")) {
                addMessage(name, "note", "The storage engine for the table doesn't support repair", sink);
            } else {
                List<String> problems = table != null && operation.equals("check")
                        ? new TableCheck(table, context).findProblems()
                        : List.of();
                problems.forEach(problem -> addMessage(name, "Warning", problem, sink));
                addMessage(name, problems.isEmpty() ? "status" : "error", problems.isEmpty() ? "OK" : "Corrupt", sink);
            }
        }
    }

    private void addMessage(QualifiedName name, String type, String text, ResultSink sink) {
        sink.addRow(new Object[] {name.toString(), operation, type, text});
    }
}
