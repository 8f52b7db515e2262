package io.blipdb.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.GroupStatus.MemberStatus;
import io.blipdb.group.VersionRange;
import io.blipdb.group.View;
import io.blipdb.group.log.RetentionStatus;
import io.blipdb.server.archive.ArchiveMessage.Report;
import io.blipdb.server.config.MemberSpecification;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Member 0 is the local one. */
class ArchiveCoverageTest {
    private static final GroupStatus ALL_PRESENT = createStatus(3, List.of(0, 1, 2));
    private static final GroupStatus LAST_ABSENT = createStatus(3, List.of(0, 1));

    @Test
    void archiveWaitsForAnAbsentMemberThatMayHoldTheMissingEntries() {
        var coverage = new ArchiveCoverage(0, true);
        coverage.addReport(1, new Report(100, Set.of(0), createLog(700)));
        coverage.updateLocalStatus(LAST_ABSENT, createLog(800));
        assertThat(coverage.findContinuationSeqno(LAST_ABSENT, 101)).isEqualTo(101);

        coverage.addReport(2, new Report(100, Set.of(0), createLog(90)));

        assertThat(coverage.listHolderIds(ALL_PRESENT, 101)).containsExactly(2);
        assertThat(coverage.getUnarchivedSeqno()).isEqualTo(101);
    }

    @Test
    void archiveSkipsOnlyTheEntriesThatNoMemberHolds() {
        var coverage = new ArchiveCoverage(0, true);
        coverage.addReport(1, new Report(100, Set.of(0), createLog(700)));
        coverage.addReport(2, new Report(100, Set.of(0), createLog(600)));
        coverage.updateLocalStatus(ALL_PRESENT, createLog(800));

        assertThat(coverage.findContinuationSeqno(ALL_PRESENT, 101)).isEqualTo(600);
    }

    @Test
    void secondArchiveSkipsOnlyWhatTheFirstHolds() {
        var coverage = new ArchiveCoverage(0, true);
        coverage.addReport(1, new Report(500, Set.of(0, 2), createLog(700)));
        coverage.updateLocalStatus(LAST_ABSENT, createLog(800));

        assertThat(coverage.findContinuationSeqno(LAST_ABSENT, 101)).isEqualTo(501);
    }

    @Test
    void firstArchiveStartsWithoutAnAbsentMember() {
        var coverage = new ArchiveCoverage(0, true);
        coverage.addReport(1, new Report(0, Set.of(), createLog(700)));
        coverage.updateLocalStatus(LAST_ABSENT, createLog(800));

        assertThat(coverage.findContinuationSeqno(LAST_ABSENT, 1)).isEqualTo(700);
    }

    @Test
    void pinEndsWhenTheLastArchiverReportsThatItNoLongerArchives() {
        var coverage = new ArchiveCoverage(0, false);
        coverage.addKnowledge(100, Set.of(2));
        assertThat(coverage.getUnarchivedSeqno()).isEqualTo(101);

        coverage.addReport(2, new Report(100, Set.of(), createLog(1)));
        coverage.addReport(1, new Report(100, Set.of(2), createLog(1)));

        assertThat(coverage.getUnarchivedSeqno()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void refusalEndsWhenTheLastArchiverIsRemoved() {
        var coverage = new ArchiveCoverage(0, false);
        coverage.addReport(1, new Report(100, Set.of(2), new RetentionStatus(1, 500, 0)));
        assertThat(coverage.findWriteRefusal(LAST_ABSENT).orElseThrow()).contains("archive of m2", "log of m1");

        GroupStatus afterRemoval = createStatus(2, List.of(0, 1));
        coverage.updateLocalStatus(afterRemoval, createLog(1));

        assertThat(coverage.findWriteRefusal(afterRemoval)).isEmpty();
        assertThat(coverage.getUnarchivedSeqno()).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void outdatedReportOfARestartedMemberStopsNoWrites() {
        var coverage = new ArchiveCoverage(0, true);
        var report = new Report(100, Set.of(0), new RetentionStatus(1, 500, 0));
        coverage.addReport(2, report);
        assertThat(coverage.findWriteRefusal(ALL_PRESENT)).isPresent();

        coverage.advanceTo(1000);
        assertThat(coverage.findWriteRefusal(ALL_PRESENT)).isEmpty();

        coverage.addReport(2, report);
        assertThat(coverage.findWriteRefusal(ALL_PRESENT)).isEmpty();
    }

    private static RetentionStatus createLog(long firstSeqno) {
        return new RetentionStatus(firstSeqno, 0, 0);
    }

    private static GroupStatus createStatus(int memberCount, List<Integer> runningIds) {
        List<MemberStatus> members = IntStream.range(0, memberCount)
                .mapToObj(id -> new MemberStatus(
                        MemberSpecification.parseMember(id, "m" + id + "=127.0.0.1")
                                .toMember(),
                        true,
                        runningIds.contains(id),
                        1000,
                        1000,
                        VersionRange.SUPPORTED))
                .toList();
        return new GroupStatus(
                1,
                VersionRange.VERSION_5,
                true,
                "",
                new View(1, runningIds),
                1,
                0,
                1000,
                1000,
                0,
                false,
                members,
                List.of(),
                _ -> true,
                List.of(),
                Set.of());
    }
}
