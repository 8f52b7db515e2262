package io.blipdb.server.archive;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.server.archive.ArchiveReader.TimedSeqno;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the seqno of one target time. Only the marks next to that time count, so a clock that was wrong at another
 * time has no effect.
 */
final class TimeResolver {
    /** A restore to a time may omit the commits of at most this interval before it. */
    private static final long MAX_TIME_ERROR_MILLIS = 1000;

    private static final Comparator<TimeMark> LOG_ORDER =
            Comparator.comparingLong(TimeMark::seqno).thenComparingLong(TimeMark::startMillis);

    private final Instant time;
    private final long millis;
    private long nearestEarlierMillis = Long.MIN_VALUE;
    private long nearestLaterMillis = Long.MAX_VALUE;

    TimeResolver(Instant time) {
        this.time = time;
        this.millis = time.toEpochMilli();
    }

    TimedSeqno findSeqno(List<ArchiveFile> files) throws IOException {
        List<TimeMark> marks = readNearestMarks(files);
        checkClocksAgree(marks);
        TimeMark after = marks.stream()
                .filter(mark -> mark.startMillis() > millis)
                .findFirst()
                .orElse(null);
        TimeMark before = marks.stream()
                .filter(mark -> mark.endMillis() <= millis && (after == null || mark.seqno() <= after.seqno()))
                .max(LOG_ORDER)
                .orElseThrow(() -> new IllegalArgumentException("the archive records no time before " + time));
        if (after != null && after.seqno() == before.seqno()) {
            return new TimedSeqno(before.seqno(), time);
        }
        Instant completeUntil = Instant.ofEpochMilli(before.startMillis());
        checkArgument(
                after != null && millis - before.startMillis() <= MAX_TIME_ERROR_MILLIS,
                "the archive records no time between %s (seqno %s) and %s; use --until-seqno, or add another node's archive",
                completeUntil,
                before.seqno(),
                after == null ? time : Instant.ofEpochMilli(after.endMillis()) + " (seqno " + after.seqno() + ")");
        return new TimedSeqno(before.seqno(), completeUntil);
    }

    /** Returns, in log order, the nearest mark on each side of the target and those within the allowed error of it. */
    private List<TimeMark> readNearestMarks(List<ArchiveFile> files) throws IOException {
        for (ArchiveFile file : files) {
            for (TimeMark mark : TimeMark.readAll(file)) {
                if (mark.endMillis() <= millis) {
                    nearestEarlierMillis = Math.max(nearestEarlierMillis, mark.endMillis());
                } else if (mark.startMillis() > millis) {
                    nearestLaterMillis = Math.min(nearestLaterMillis, mark.startMillis());
                }
            }
        }
        List<TimeMark> marks = new ArrayList<>();
        for (ArchiveFile file : files) {
            TimeMark.readAll(file).stream().filter(this::isNearTarget).forEach(marks::add);
        }
        marks.sort(LOG_ORDER);
        return marks;
    }

    private boolean isNearTarget(TimeMark mark) {
        return mark.endMillis() <= millis
                ? mark.endMillis() + MAX_TIME_ERROR_MILLIS >= nearestEarlierMillis
                : mark.startMillis() > millis && mark.startMillis() - MAX_TIME_ERROR_MILLIS <= nearestLaterMillis;
    }

    /** Refuses a target that a clock passed twice, or that the clocks of two nodes passed far apart. */
    private void checkClocksAgree(List<TimeMark> marks) {
        TimeMark latest = null;
        for (TimeMark mark : marks) {
            if (latest != null && latest.startMillis() - mark.endMillis() > MAX_TIME_ERROR_MILLIS) {
                throw new IllegalArgumentException(
                        "a clock was wrong near %s: the archive records seqno %d at %s, but seqno %d at %s; use --until-seqno"
                                .formatted(
                                        time,
                                        latest.seqno(),
                                        Instant.ofEpochMilli(latest.startMillis()),
                                        mark.seqno(),
                                        Instant.ofEpochMilli(mark.endMillis())));
            }
            if (latest == null || mark.startMillis() > latest.startMillis()) {
                latest = mark;
            }
        }
    }
}
