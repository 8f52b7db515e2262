package io.blipdb.bench.load;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * What a finished run leaves besides its histograms.
 *
 * @param retryCount attempts repeated after a conflict
 * @param unfinishedCount requests still queued or in flight when the drain timeout passed
 */
public record LoadResult(long retryCount, long unfinishedCount, long[] encodedSamples) {
    public Stream<WriteSample> streamWrites() {
        return Arrays.stream(encodedSamples).mapToObj(WriteSample::decode);
    }

    public void writeCsv(Path file) throws IOException {
        Stream<String> rows = streamWrites()
                .map(write -> write.arrivalMillis() + "," + write.latencyMicros() + "," + write.nodeIndex());
        MoreFiles.asCharSink(file, StandardCharsets.UTF_8)
                .writeLines(Stream.concat(Stream.of("arrival_millis,latency_micros,node_index"), rows));
    }
}
