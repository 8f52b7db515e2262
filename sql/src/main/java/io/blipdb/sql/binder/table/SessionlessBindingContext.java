package io.blipdb.sql.binder.table;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.BindingContext;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;

/** Binds the stored SQL text of tables and views, which may depend on no parameter or variable. */
public class SessionlessBindingContext implements BindingContext {
    @Override
    public Collation getConnectionCollation() {
        return Collation.DEFAULT;
    }

    @Override
    public SqlType getParameterType(int index) {
        throw SqlException.unsupported("parameters in the definition of a table or view");
    }

    @Override
    public SqlType getUserVariableType(String name) {
        throw SqlException.unsupported("user variables in the definition of a table or view");
    }

    @Override
    public SqlType getSystemVariableType(VariableScope scope, String name) {
        throw SqlException.unsupported("system variables in the definition of a table or view");
    }

    @Override
    public boolean hasSqlMode(String name) {
        return false;
    }

    @Override
    public boolean hasSession() {
        return false;
    }
}
