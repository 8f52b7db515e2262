package io.blipdb.bench.load;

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
}
