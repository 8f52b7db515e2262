package io.blipdb.sql.session;

/** The counters and gauges that the SQL layer adds to SHOW STATUS. */
enum StatusCounter {
    ABORTED_CONNECTS("Aborted_connects"),
    CONNECTIONS("Connections"),
    SPILL_FILES("Created_tmp_files"),
    PREPARED_STATEMENTS("Prepared_stmt_count"),
    STATEMENTS("Questions"),
    SLOW_STATEMENTS("Slow_queries"),
    AUTOCOMMIT_RETRIES("blipdb_autocommit_retries"),
    TRANSACTION_REPLAYS("blipdb_transaction_replays"),
    REPLAY_MISMATCHES("blipdb_replay_mismatches"),
    STATEMENT_RESTARTS("blipdb_statement_restarts"),
    BATCHED_QUERIES("blipdb_batched_queries"),
    WORKER_TASKS("blipdb_worker_tasks");

    private final String variableName;

    StatusCounter(String variableName) {
        this.variableName = variableName;
    }

    String getVariableName() {
        return variableName;
    }
}
