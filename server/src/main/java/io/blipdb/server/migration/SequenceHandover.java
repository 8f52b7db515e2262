package io.blipdb.server.migration;

import static com.google.common.base.Preconditions.checkArgument;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Moves a cluster's sequences past the values that one server has cached. Galera does not replicate the refill of a cache
 * by a transaction that is rolled back, so only that node knows the values which it issues afterwards.
 */
public record SequenceHandover(Connector source, Connector target) {
    /** Returns the number of sequences on the source. None moves back, so the order of several sources does not matter. */
    public int advanceSequences(List<String> requestedDatabases) throws SQLException {
        int sequenceCount = 0;
        try (Connection reader = source.openReader();
                Connection cluster = target.openWriter()) {
            checkArgument(
                    SourceObject.canSeeAll(reader), "the source may hide sequences; %s", SourceObject.PRIVILEGE_ADVICE);
            for (String database : SourceObject.selectDatabases(reader, requestedDatabases)) {
                // Fails for a database that does not exist.
                reader.setCatalog(database);
                for (SourceObject object : SourceObject.listObjects(reader, database)) {
                    if (object.isSequence()) {
                        advanceSequence(object, reader, cluster);
                        sequenceCount++;
                    }
                }
            }
        }
        return sequenceCount;
    }

    private static void advanceSequence(SourceObject sequence, Connection reader, Connection cluster)
            throws SQLException {
        try {
            SequencePosition position = SequencePosition.readPosition(reader, sequence);
            Queries.executeStatement(
                    cluster,
                    "DO SETVAL(%s, %d, 0, %d)"
                            .formatted(sequence.formatName(), position.nextValue(), position.cycleCount()));
        } catch (SQLException error) {
            throw sequence.describeFailure(error);
        }
    }
}
