package io.blipdb.server.archive;

import static io.blipdb.server.archive.ArchiveLayout.ENTRIES_SUFFIX;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.blipdb.group.log.LogEntry;
import io.blipdb.server.backup.MemoryObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ObjectArchiveTest {
    private static final long CLUSTER_ID = 7;

    private final ConcurrentSkipListMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
    private final AtomicInteger requestsUntilFailure = new AtomicInteger();
    private final MemoryObjectStore store = new MemoryObjectStore(objects, () -> {
        if (requestsUntilFailure.decrementAndGet() == 0) {
            throw new IOException("connection lost");
        }
    });
    private final Archive archive = new ObjectArchive(store, "passphrase", OptionalInt.empty());

    @Test
    void everySyncedEntrySurvivesTheFailureOfAnyRequest() throws IOException {
        var _ = archive.openHistory(CLUSTER_ID);
        long nextSeqno = 1;
        for (int requestCount = 1; requestCount < 20; requestCount++) {
            requestsUntilFailure.set(requestCount);
            try (RecordWriter writer = createFile(0, nextSeqno)) {
                while (true) {
                    syncEntry(writer, nextSeqno);
                    nextSeqno++;
                }
            } catch (IOException _) {
                assertThat(nextSeqno == 1 || readSeqnos(archive, nextSeqno - 1).size() == nextSeqno - 1)
                        .isTrue();
            }
        }
        assertThat(nextSeqno).isGreaterThan(20);
    }

    @Test
    void delayedUploadDoesNotShortenAFileAndAReaderFollowsItsGrowth() throws IOException {
        RecordWriter writer = createFile(0, 1);
        syncEntry(writer, 1);
        Map<String, byte[]> earlierObjects = Map.copyOf(objects);
        ArchiveFile listedFile = ArchiveLayout.listFiles(List.of(archive), CLUSTER_ID, ENTRIES_SUFFIX)
                .getFirst();
        syncEntry(writer, 2);

        assertThat(objects).hasSameSizeAs(earlierObjects);
        assertThat(listedFile.openReader().readRecord()).isNotNull();
        objects.putAll(earlierObjects);
        assertThat(readSeqnos(archive, 2)).containsExactly(1L, 2L);
    }

    @Test
    void delayedDeletionDoesNotRemoveAFileThatWasWrittenAgain() throws IOException {
        syncEntry(createFile(0, 1), 1);
        Set<String> deletedKeys = new HashSet<>(objects.keySet());
        RecordWriter repeatedWriter = createFile(0, 1);
        deletedKeys.removeAll(objects.keySet());
        syncEntry(repeatedWriter, 1);

        objects.keySet().removeAll(deletedKeys);

        assertThat(readSeqnos(archive, 1)).containsExactly(1L);
    }

    @Test
    void damagedVersionDoesNotHideAShorterOneThatReplacesIt() throws IOException {
        RecordWriter writer = createFile(0, 1);
        syncEntry(writer, 1);
        syncEntry(writer, 2);
        objects.firstEntry().getValue()[20] ^= 1;

        syncEntry(createFile(0, 1), 1);

        assertThat(readSeqnos(archive, 1)).containsExactly(1L);
    }

    @Test
    void changedObjectIsNamedUnlessAnotherMemberHasItsEntries() throws IOException {
        syncEntry(createFile(1, 1), 1);
        objects.firstEntry().getValue()[20] ^= 1;
        assertThatThrownBy(() -> readSeqnos(archive, 1)).hasMessageContaining(objects.firstKey() + " is damaged");

        syncEntry(createFile(0, 1), 1);
        assertThat(readSeqnos(archive, 1)).containsExactly(1L);
    }

    @Test
    void abandonedHistoryIsNotMixedWithTheNext() throws IOException {
        syncEntry(createFile(0, 1), 1);
        syncEntry(createFile(0, 2), 2);
        Archive abandoned = archive.openHistory(CLUSTER_ID).abandonFiles();
        syncEntry(createFile(0, 1), 1);

        assertThatThrownBy(() -> readSeqnos(archive, 2)).hasMessageContaining("ends after seqno 1");
        assertThat(readSeqnos(abandoned, 2)).containsExactly(1L, 2L);
        assertThat(archive.listAbandonedArchives(CLUSTER_ID))
                .map(Object::toString)
                .containsExactly("memory/abandoned-0");
    }

    @Test
    void nothingCountsAsArchivedWithAWrongPassphraseOrWithoutTheHeader() throws IOException {
        RecordWriter writer = createFile(0, 1);
        syncEntry(writer, 1);
        assertThatThrownBy(() -> new ObjectArchive(store, "wrong", OptionalInt.empty()).openHistory(CLUSTER_ID))
                .hasMessageContaining("passphrase is wrong");

        objects.remove("blipdb-repository");
        assertThatThrownBy(() -> syncEntry(writer, 2)).hasMessageContaining("was deleted or replaced");
        assertThatThrownBy(() -> createFile(0, 2)).hasMessageContaining("blipdb-repository is missing");
    }

    private RecordWriter createFile(int memberId, long firstSeqno) throws IOException {
        return ArchiveLayout.createFile(archive.openHistory(CLUSTER_ID), firstSeqno, memberId, ENTRIES_SUFFIX);
    }

    private static void syncEntry(RecordWriter writer, long seqno) throws IOException {
        writer.appendRecord(ArchiveLayout.encodeEntry(new LogEntry(seqno, 1, new byte[5])));
        writer.syncFile();
    }

    private static List<Long> readSeqnos(Archive source, long lastSeqno) throws IOException {
        List<Long> seqnos = new ArrayList<>();
        new ArchiveReader(List.of(source), CLUSTER_ID).readEntries(1, lastSeqno, entry -> seqnos.add(entry.seqno()));
        return seqnos;
    }
}
