package io.blipdb.server.migration;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The first value of a sequence that a server has neither issued nor cached. */
record SequencePosition(long nextValue, long cycleCount) {
    static SequencePosition readPosition(Connection server, SourceObject sequence) throws SQLException {
        List<String> row = Queries.queryRows(
                        server, "SELECT next_not_cached_value, cycle_count FROM " + sequence.formatName())
                .getFirst();
        return new SequencePosition(Long.parseLong(row.getFirst()), Long.parseLong(row.getLast()));
    }
}
