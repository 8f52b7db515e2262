package io.blipdb.server.migration;

import static io.blipdb.server.migration.Queries.executeStatement;
import static io.blipdb.server.migration.Queries.queryRows;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableMap;
import io.blipdb.sql.catalog.SqlQuoting;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The session variables that a migration depends on. None may keep its global value, which DEFAULT would select. */
final class SessionVariables {
    /** Each product has only some of these variables. */
    private static final ImmutableMap<String, String> VALUES_BY_NAME = ImmutableMap.<String, String>builder()
            // Values and results
            .put("time_zone", "+00:00")
            .put("sql_auto_is_null", "OFF")
            .put("max_error_count", "1024")
            .put("sql_notes", "ON")
            // Transactions
            .put("autocommit", "ON")
            .put("completion_type", "NO_CHAIN")
            .put("unique_checks", "ON")
            // A read lock pauses Galera's appliers, for which the start of a snapshot would wait.
            .put("wsrep_sync_wait", "0")
            // Limits
            .put("sql_big_selects", "ON")
            .put("sql_safe_updates", "OFF")
            .put("max_execution_time", "0")
            .put("max_statement_time", "0")
            .put("max_recursive_iterations", "1000")
            .put("net_write_timeout", "3600")
            .put("wait_timeout", "604800")
            .put("idle_transaction_timeout", "0")
            .put("idle_readonly_transaction_timeout", "0")
            // Definitions
            .put("sql_quote_show_create", "ON")
            .put("show_gipk_in_create_table_and_information_schema", "ON")
            .put("explicit_defaults_for_timestamp", "ON")
            .put("sql_generate_invisible_primary_key", "OFF")
            // The driver closes a session that reports another character set than UTF-8, as that of a definition can
            // be.
            .put("session_track_system_variables", "")
            .buildOrThrow();

    private static final String NAME_QUERY = VALUES_BY_NAME.keySet().stream()
            .map(SqlQuoting::quoteString)
            .collect(joining(", ", "SHOW SESSION VARIABLES WHERE variable_name IN (", ")"));

    private SessionVariables() {}

    static void setVariables(Connection session) throws SQLException {
        // These also apply to NAME_QUERY.
        executeStatement(
                session,
                "SET NAMES utf8mb4, sql_select_limit = 18446744073709551615, max_join_size = 18446744073709551615");
        List<String> assignments = new ArrayList<>();
        for (List<String> variable : queryRows(session, NAME_QUERY)) {
            String value = requireNonNull(VALUES_BY_NAME.get(variable.getFirst()));
            // BlipDB has some of these values as constants.
            if (!value.equals(variable.getLast())) {
                assignments.add(
                        variable.getFirst() + " = " + (value.matches("\\d+") ? value : SqlQuoting.quoteString(value)));
            }
        }
        if (!assignments.isEmpty()) {
            executeStatement(session, "SET " + String.join(", ", assignments));
        }
    }
}
