package io.blipdb.group.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiscardedFileTest {
    @Test
    void damagedFileYieldsItsIntactEntriesAndThenAnError(@TempDir Path path) throws IOException {
        var directory = new FileSystemLogDirectory(path);
        var file = new DiscardedFile(65, 10);
        try (var appender = new SegmentAppender(
                new Segment(0, 0, 10, 0), directory.openFile(file.getName()), ByteBuffer.allocate(4096))) {
            appender.append(new LogEntry(10, 65, new byte[8]));
            appender.append(new LogEntry(11, 65, new byte[8]));
            appender.sync();
        }
        Files.createFile(path.resolve("discarded-notes"));
        byte[] content = Files.readAllBytes(path.resolve(file.getName()));
        content[content.length - 1]++;
        Files.write(path.resolve(file.getName()), content);
        List<Long> seqnos = new ArrayList<>();

        assertThat(DiscardedFile.listFiles(directory)).containsExactly(file);
        assertThatThrownBy(() -> file.readEntries(directory, entry -> seqnos.add(entry.seqno())))
                .hasMessage("discarded-65-10 is damaged or incomplete at seqno 11");
        assertThat(seqnos).containsExactly(10L);
    }
}
