package io.blipdb.replication.transaction;

import static io.blipdb.replication.certification.AccessKind.EXCLUSIVE;
import static io.blipdb.replication.certification.AccessKind.READ;
import static io.blipdb.replication.certification.AccessKind.SHARED;
import static io.blipdb.replication.certification.AccessKind.WRITE;
import static io.blipdb.replication.testing.Rows.FIRST_COLUMN;
import static io.blipdb.replication.testing.Rows.SECOND_COLUMN;
import static io.blipdb.replication.testing.Rows.createKey;
import static io.blipdb.replication.testing.Rows.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.ColumnMask;
import io.blipdb.replication.CommitTag;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ChainHeader;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.replication.lock.Lock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionTableTest {
    private final TransactionTable table = new TransactionTable();

    @Test
    void accessIsRecordedAgainOnlyWithAnotherKindOrFurtherColumns() {
        List<Access> distinct = List.of(
                Access.ofKey(READ, createKey(1), FIRST_COLUMN),
                Access.ofKey(READ, createKey(1), FIRST_COLUMN | SECOND_COLUMN),
                createAccess(SHARED, 1),
                new Access(READ, createKey(1), createKey(2), FIRST_COLUMN),
                new Access(READ, createKey(1), createKey(3), FIRST_COLUMN));
        distinct.forEach(table::addAccess);
        table.endStatement();
        distinct.forEach(table::addAccess);
        table.addAccess(Access.ofKey(READ, createKey(1), SECOND_COLUMN));

        assertThat(table.getAccesses()).isEqualTo(distinct);
    }

    @Test
    void discardedStatementLeavesTheEarlierAccessesAndNoMemory() {
        table.addAccess(createAccess(READ, 1));
        table.endStatement();
        long expectedBytes = table.estimateHeapBytes();
        for (int id = 0; id < 1000; id++) {
            table.addAccess(createAccess(READ, id));
            table.addAccess(createAccess(EXCLUSIVE, id));
            table.cacheRow(table.getEntry(createKey(id)), createRow(id));
            writeRow(id);
        }
        table.discardStatement();
        table.rollbackTo(0);

        assertThat(table.getAccesses()).containsExactly(createAccess(READ, 1));
        assertThat(table.getEntry(createKey(1)).row).isNull();
        assertThat(table.estimateHeapBytes()).isEqualTo(expectedBytes);

        table.addAccess(createAccess(EXCLUSIVE, 1));
        assertThat(table.getStatementAccesses()).containsExactly(createAccess(EXCLUSIVE, 1));
    }

    @Test
    void rewriteKeepsTheWritesAndTheStartOfTheStatement() {
        IntStream.range(0, 100).forEach(this::writeRow);
        table.endStatement();
        table.addAccess(createAccess(READ, 100));
        table.rewriteAccesses(List::reversed);

        assertThat(table.getStatementAccesses()).containsExactly(createAccess(READ, 100));
        assertThat(IntStream.range(0, 100))
                .allSatisfy(id ->
                        assertThat(table.findWrite(createKey(id), 100).value()).isEqualTo(createRow(id)));
    }

    @Test
    void writesetHasItsTagTheLastWriteOfEachKeyAndTheReadsThatNoWriteCovers() {
        table.addAccess(createAccess(EXCLUSIVE, 1));
        table.addAccess(createAccess(SHARED, 2));
        writeRow(1);
        writeRow(1);
        writeRow(3);
        table.rollbackTo(2);

        var tag = new CommitTag(7, 300, new byte[] {1, 2});
        Writeset writeset = Writeset.decode(
                WritesetBuilder.buildWriteset(9, tag, ChainHeader.NONE, table).payload());

        assertThat(writeset.tag()).usingRecursiveComparison().isEqualTo(tag);
        assertThat(writeset.mutations()).hasSize(1);
        assertThat(writeset.accesses())
                .containsExactly(
                        createAccess(WRITE, 1),
                        createAccess(SHARED, 2),
                        Access.ofKey(READ, createKey(3), ColumnMask.EXISTENCE));
    }

    @Test
    void lockIsClaimedAgainUnlessItWasPromisedAndIsStrongEnough() {
        var claims = new PendingLocks();
        TableEntry promised = table.getEntry(createKey(1));
        TableEntry unpromised = table.getEntry(createKey(2));
        claims.addRead(promised, Lock.of(createAccess(SHARED, 1)));
        claims.acknowledgeReads();
        claims = new PendingLocks();
        claims.addRead(unpromised, Lock.of(createAccess(EXCLUSIVE, 2)));
        assertThat(claims.isLocked(unpromised, WRITE)).isTrue();
        claims = new PendingLocks();

        assertThat(claims.isLocked(promised, SHARED)).isTrue();
        assertThat(claims.isLocked(promised, EXCLUSIVE)).isFalse();
        assertThat(claims.isLocked(promised, WRITE)).isFalse();
        assertThat(claims.isLocked(unpromised, SHARED)).isFalse();
    }

    private void writeRow(int id) {
        var _ = table.addWrite(table.getEntry(createKey(id)), WRITE, ColumnMask.ALL, createRow(id), null);
    }

    private static Access createAccess(AccessKind kind, int id) {
        return Access.ofKey(kind, createKey(id), ColumnMask.ALL);
    }
}
