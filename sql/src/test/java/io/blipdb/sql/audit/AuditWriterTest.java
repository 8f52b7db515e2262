package io.blipdb.sql.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class AuditWriterTest {
    /** A disk on which a write waits for {@code writePermit}, and a sync for {@code syncPermit}. */
    private static final class SlowSink implements LineSink {
        final List<String> lines = new CopyOnWriteArrayList<>();
        final CompletableFuture<Boolean> writePermit = new CompletableFuture<>();
        final CompletableFuture<Boolean> syncPermit = new CompletableFuture<>();
        final CompletableFuture<Boolean> syncStart = new CompletableFuture<>();

        @Override
        public void appendLine(byte[] line) {
            writePermit.join();
            lines.add(new String(line, US_ASCII).trim());
        }

        @Override
        public void syncLines() {
            syncStart.complete(true);
            syncPermit.join();
        }

        @Override
        public void close() {}
    }

    private final SlowSink sink = new SlowSink();

    @AutoClose
    private final AuditWriter writer = new AuditWriter(sink, count -> ("lost " + count).getBytes(US_ASCII));

    @Test
    void stalledDiskBoundsTheQueueAndTheLogNamesTheGap() {
        var first = new CompletableFuture<Boolean>();
        var refused = new CompletableFuture<Boolean>();
        writer.appendLine(new byte[AuditWriter.MAX_QUEUE_BYTES], first);
        writer.appendLine(new byte[1], null);
        writer.appendLine(new byte[1], refused);
        assertThat(refused.exceptionNow()).hasMessageContaining("its queue is full");
        assertThat(writer.getLostCount()).isEqualTo(2);

        sink.writePermit.complete(true);
        sink.syncStart.join();
        assertThat(first).isNotDone();
        sink.syncPermit.complete(true);
        first.join();

        while (sink.lines.size() < 2) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
        }
        assertThat(sink.lines).containsExactly("", "lost 2");
    }
}
