package io.blipdb.sql.session.pending;

import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.ExecutableStatement;

@SuppressWarnings("all")
public class WritePlanner {
    public static ExecutableStatement plan(Object a, Object b) {
        throw SqlException.unsupported("DML");
    }
}
