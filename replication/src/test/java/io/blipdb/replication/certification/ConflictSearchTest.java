package io.blipdb.replication.certification;

import static io.blipdb.replication.testing.Rows.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.replication.certification.CertificationWorkload.Shape;
import io.blipdb.replication.testing.StepCounting;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ConflictSearchTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @EnumSource
    void certificationBesideALargeCommitGrowsAboutLinearly(Shape certifiedShape) {
        BiFunction<List<String>, Integer, Long> workload = StepCounting.createInstance(CertificationWorkload.class);
        for (Shape committedShape : Shape.values()) {
            List<String> shapes = List.of(committedShape.name(), certifiedShape.name());

            long smallCount = workload.apply(shapes, 300);

            assertThat(workload.apply(shapes, 3000)).as("%s", shapes).isLessThan(20 * smallCount);
        }
    }

    /** The keys share a prefix that puts them in one chain, so the search soon sorts them. The window purges the earliest. */
    @Test
    void searchHasTheResultsOfTheWindow() {
        var window = new ConflictWindow(256 << 10);
        for (long seqno = 1; seqno <= 600; seqno++) {
            window.addWriteset(
                    seqno, Stream.generate(this::createAccess).limit(3).toList());
        }
        var search = new ConflictSearch(window);
        int conflictCount = 0;

        for (int index = 0; index < 20_000; index++) {
            Access probe = createAccess();
            long sinceSeqno = 600L - random.nextInt(100 + index / 40);
            boolean hasConflict = window.hasConflict(probe, sinceSeqno);
            assertThat(search.hasConflict(probe, sinceSeqno))
                    .as("probe %s", index)
                    .isEqualTo(hasConflict);
            conflictCount += hasConflict ? 1 : 0;
        }

        assertThat(conflictCount).isBetween(2000, 18_000);
    }

    private Access createAccess() {
        int row = random.nextInt(3000);
        AccessKind kind = AccessKind.values()[random.nextInt(AccessKind.SNAPSHOT_READ.ordinal())];
        byte[] end = random.nextBoolean() ? createLongKey(row + 1 + random.nextInt(10)) : null;
        return new Access(kind, createLongKey(row), end, random.nextInt(8));
    }

    private static byte[] createLongKey(int row) {
        return Bytes.concat(createKey(0), new byte[70], Ints.toByteArray(row));
    }
}
