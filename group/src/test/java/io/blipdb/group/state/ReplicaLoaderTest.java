package io.blipdb.group.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.io.Closer;
import io.blipdb.group.BufferLimits;
import io.blipdb.group.DeliveryPosition;
import io.blipdb.group.GroupConfig;
import io.blipdb.group.Member;
import io.blipdb.group.StartMode;
import io.blipdb.group.VersionRange;
import io.blipdb.group.format.Epochs;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Metadata;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.format.ResumePoint;
import io.blipdb.group.log.FileSystemLogDirectory;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.log.LogExecutors;
import io.blipdb.group.log.LogOptions;
import io.blipdb.group.log.SegmentedLog;
import io.blipdb.group.testing.TestMember;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The first start of a promoted standby, whose store was flushed within a fragmented message. */
class ReplicaLoaderTest {
    private static final long CLUSTER_ID = 7;
    private static final long EPOCH = Epochs.createNext(0, 0);
    private static final long RESUME_SEQNO = 3;
    private static final long LOG_SEQNO = 5;
    private static final long STORE_SEQNO = 8;

    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Path directory;

    @AutoClose
    private final Closer closer = Closer.create();

    ReplicaLoaderTest(@TempDir Path directory) {
        this.directory = directory;
    }

    @Test
    void promotedLogOutranksTheLaterEpochsOfTheFormerCluster() throws IOException {
        long formerEpoch = EPOCH;
        for (int coldStartCount = 0; coldStartCount < 200; coldStartCount++) {
            formerEpoch = Epochs.addRandomOffset(formerEpoch, Long.MAX_VALUE);
        }

        assertThat(loadStandby(2, StartMode.JOIN, LOG_SEQNO).getPromisedEpoch()).isGreaterThan(formerEpoch);
    }

    @ParameterizedTest
    @EnumSource(names = {"JOIN", "FORCE_NEW_CLUSTER"})
    void soleOriginContinuesAfterItsStoreAndServesNoIncompleteLog(StartMode startMode) throws IOException {
        Replica replica = loadStandby(1, startMode, STORE_SEQNO);

        assertThat(replica.getLast().seqno()).isGreaterThanOrEqualTo(STORE_SEQNO);
        assertThat(replica.getLog().getFirstSeqno())
                .as("the first seqno; a joiner that replays the log from seqno 1 misses the store's last commits")
                .isEqualTo(RESUME_SEQNO + 1);
    }

    @Test
    void oneOfSeveralStandbysIsRefusedWithoutAdviceToDeleteTheOnlyCopy() {
        assertThatIllegalStateException()
                .isThrownBy(() -> loadStandby(2, StartMode.JOIN, STORE_SEQNO))
                .withMessageContainingAll("seqno 5", "seqno 8", "only if");
    }

    private Replica loadStandby(int memberCount, StartMode startMode, long storeSeqno) throws IOException {
        List<Member> members = IntStream.range(0, memberCount)
                .mapToObj(id -> new Member(id, "node" + id, "test", id + 1, "", 1))
                .toList();
        try (SegmentedLog written = openLog()) {
            written.writeMetadata(new Metadata(CLUSTER_ID, Member.ID_LIMIT, 1, EPOCH, 1, true).encode());
            for (long seqno = 1; seqno <= LOG_SEQNO; seqno++) {
                written.append(new LogEntry(seqno, EPOCH, Payloads.createEpochStart()));
            }
            written.sync(() -> {});
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }
        SegmentedLog log = closer.register(openLog());
        var point = new ResumePoint(
                new LogPosition(EPOCH, RESUME_SEQNO),
                MembershipCodec.encode(Membership.createUnformed(CLUSTER_ID, members, 0)),
                List.of());
        var config = new GroupConfig(
                0,
                members,
                GroupConfig.DEFAULT_HANDOVER_TIMEOUT,
                GroupConfig.DEFAULT_EVICTION_TIMEOUT,
                startMode,
                BufferLimits.MAX,
                VersionRange.SUPPORTED,
                null,
                1L << 40);
        return NodeContext.load(
                        config,
                        log,
                        Witness.NONE,
                        new TestMember(1, 0),
                        new SplittableRandom(1),
                        _ -> {},
                        new DeliveryPosition(storeSeqno, point.encode()))
                .replica();
    }

    private SegmentedLog openLog() throws IOException {
        return SegmentedLog.open(
                new FileSystemLogDirectory(directory),
                new LogOptions(4096, Long.MAX_VALUE, 512),
                new LogExecutors(tasks::add, tasks::add, tasks::add, tasks::add, failure -> {
                    throw new AssertionError(failure);
                }));
    }
}
