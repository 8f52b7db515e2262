package io.blipdb.replication.channel;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.blipdb.replication.channel.ChannelOperation.Fence;
import io.blipdb.replication.codec.BinaryReader;
import io.blipdb.replication.codec.BinaryWriter;
import io.blipdb.replication.codec.CapturedState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ChannelStateTest {
    private static final List<Integer> STREAM_IDS =
            IntStream.range(0, 200).boxed().toList();

    @Property(tries = 20)
    void admissionsAndOutcomesAgreeWithAMapThroughFencesAndRestarts(@ForAll long seed) {
        var random = new Random(seed);
        var channel = new ChannelState(new Fence(1, 0, 0, Set.of(), Set.of()));
        Map<Integer, byte[]> expected = new HashMap<>();
        for (int step = 1; step <= 2000; step++) {
            int streamId = random.nextInt(STREAM_IDS.size());
            boolean isAdmitted = !channel.getFence().isFenced(streamId);
            assertThat(channel.admitsCommit(streamId)).isEqualTo(isAdmitted);
            if (isAdmitted) {
                expected.put(streamId, Ints.toByteArray(step));
                channel.recordOutcome(streamId, Ints.toByteArray(step));
            }
            if (random.nextInt(100) == 0) {
                var fence = new Fence(1, step, step / 10, chooseStreamIds(random), chooseStreamIds(random));
                channel.applyFence(fence);
                expected.keySet()
                        .removeIf(id ->
                                fence.isFenced(id) && !fence.awaitedStreamIds().contains(id));
            } else if (random.nextInt(100) == 0) {
                CapturedState captured = channel.captureState();
                // A change after the capture must not reach its encoding.
                channel.applyFence(new Fence(1, step, Integer.MAX_VALUE, Set.of(), Set.of()));
                var writer = new BinaryWriter(0);
                captured.writeTo(writer);
                channel = ChannelState.readFrom(new BinaryReader(writer.toByteArray()));
                assertThat(channel.findOutcomes(STREAM_IDS)).containsExactlyInAnyOrderEntriesOf(expected);
            }
        }
        assertThat(channel.findOutcomes(STREAM_IDS)).containsExactlyInAnyOrderEntriesOf(expected);
    }

    @Property(tries = 20)
    void outcomesOfAnySizeSurviveCompactionAndLeaveAnEarlierCaptureUnchanged(@ForAll long seed) {
        var random = new Random(seed);
        var channel = new ChannelState(new Fence(1, 0, 0, Set.of(), Set.of()));
        Map<Integer, byte[]> expected = new HashMap<>();
        for (int round = 0; round < 10; round++) {
            CapturedState captured = channel.captureState();
            Map<Integer, byte[]> expectedInCapture = Map.copyOf(expected);
            for (int step = 0; step < 100; step++) {
                int streamId = random.nextInt(40);
                byte[] outcome = new byte[random.nextInt(random.nextInt(20) == 0 ? 10_000 : 20)];
                random.nextBytes(outcome);
                expected.put(streamId, outcome);
                channel.recordOutcome(streamId, outcome);
            }
            var writer = new BinaryWriter(0);
            captured.writeTo(writer);

            assertThat(channel.findOutcomes(STREAM_IDS)).containsExactlyInAnyOrderEntriesOf(expected);
            assertThat(ChannelState.readFrom(new BinaryReader(writer.toByteArray()))
                            .findOutcomes(STREAM_IDS))
                    .containsExactlyInAnyOrderEntriesOf(expectedInCapture);
        }
    }

    private static Set<Integer> chooseStreamIds(Random random) {
        return random.ints(random.nextInt(100), 0, STREAM_IDS.size()).boxed().collect(toSet());
    }
}
