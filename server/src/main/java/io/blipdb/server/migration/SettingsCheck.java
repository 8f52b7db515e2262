package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.executeStatement;
import static io.blipdb.server.migration.Queries.queryRows;

import com.google.common.collect.ImmutableList;
import io.blipdb.server.migration.Finding.Severity;
import io.blipdb.sql.catalog.SqlQuoting;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Compares the global variables that decide results with BlipDB's defaults, and tries to set those that differ. */
record SettingsCheck(Connection source, Connection target, Consumer<Finding> findings) {
    private static final ImmutableList<String> VARIABLE_NAMES = ImmutableList.of(
            "sql_mode",
            "transaction_isolation",
            "time_zone",
            "system_time_zone",
            "collation_server",
            "lower_case_table_names",
            "autocommit",
            "block_encryption_mode",
            "completion_type",
            "default_week_format",
            "div_precision_increment",
            "explicit_defaults_for_timestamp",
            "foreign_key_checks",
            "group_concat_max_len",
            "init_connect",
            "lc_time_names",
            "max_allowed_packet",
            "sql_auto_is_null",
            "sql_safe_updates");

    void compareSettings() throws SQLException {
        Map<String, String> sourceValues = readVariables(source);
        sourceValues.computeIfAbsent("transaction_isolation", _ -> sourceValues.get("tx_isolation"));
        if (!"SYSTEM".equals(sourceValues.get("time_zone"))) {
            sourceValues.remove("system_time_zone");
        }
        Map<String, String> defaults = readVariables(target);
        for (String name : VARIABLE_NAMES) {
            String value = sourceValues.get(name);
            String defaultValue = defaults.getOrDefault(name, "");
            if (value != null && !value.equalsIgnoreCase(defaultValue)) {
                findings.accept(tryAssignment(name, value, defaultValue));
            }
        }
    }

    private Finding tryAssignment(String name, String value, String defaultValue) {
        String subject = "setting " + name;
        if (name.equals("system_time_zone")) {
            return new Finding(
                    Severity.DIFFERS,
                    subject,
                    "is " + value + " in the source, but UTC here; set the global time_zone to its name");
        }
        String statement =
                "SET GLOBAL " + name + " = " + (value.matches("\\d+") ? value : SqlQuoting.quoteString(value));
        try {
            executeStatement(target, statement);
            return new Finding(
                    Severity.DIFFERS,
                    subject,
                    "the default is '" + defaultValue + "'; to keep the source's, run " + statement);
        } catch (SQLException error) {
            return new Finding(Severity.FAILS, subject, statement + " gives " + Finding.formatError(error));
        }
    }

    private static Map<String, String> readVariables(Connection connection) throws SQLException {
        Map<String, String> values = new HashMap<>();
        queryRows(connection, "SHOW GLOBAL VARIABLES").forEach(row -> values.put(row.getFirst(), row.getLast()));
        return values;
    }
}
