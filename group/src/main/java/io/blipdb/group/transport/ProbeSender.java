package io.blipdb.group.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Keeps every connection from being idle, so that silence means a fault. Some probes also carry the link reports. */
final class ProbeSender {
    /** Just under two ticks of the event loop. */
    static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(9);

    /** The interval at which unchanged reports are repeated and bulk connections are probed. */
    private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(49);

    private static final byte[] PROBE_HEADER = PacketType.PROBE.createHeader();
    private static final byte[] PAUSE_NOTICE_HEADER = PacketType.PAUSE_NOTICE.createHeader();
    private static final byte[] EMPTY_BODY = {};

    private final Links links;
    private byte[] encodedReports = EMPTY_BODY;
    private long nanosUntilProbe;
    private long nanosUntilReport;
    private boolean isPauseNoticeDue;

    ProbeSender(Links links) {
        this.links = links;
    }

    void advanceTime(long elapsedNanos) {
        nanosUntilProbe -= elapsedNanos;
        nanosUntilReport -= elapsedNanos;
    }

    void setReports(byte[] newEncodedReports) {
        encodedReports = newEncodedReports;
        requestReports();
    }

    void requestReports() {
        nanosUntilReport = 0;
    }

    void requestPauseNotice() {
        isPauseNoticeDue = true;
        requestReports();
    }

    /** Sends what is due. A neighbor outside {@code heardMask} gets every probe, so that it notices a heal at once. */
    void sendDueProbes(long neighborMask, long heardMask) {
        boolean isReportDue = nanosUntilReport <= 0;
        if (nanosUntilProbe > 0 && !isReportDue) {
            return;
        }
        for (long remaining = neighborMask; remaining != 0; remaining &= remaining - 1) {
            int neighborId = Long.numberOfTrailingZeros(remaining);
            if (isPauseNoticeDue) {
                links.send(neighborId, TrafficClass.CONTROL, PAUSE_NOTICE_HEADER, EMPTY_BODY);
            }
            links.send(neighborId, TrafficClass.CONTROL, PROBE_HEADER, isReportDue ? encodedReports : EMPTY_BODY);
            if (isReportDue || (heardMask & (1L << neighborId)) == 0) {
                links.send(neighborId, TrafficClass.BULK, PROBE_HEADER, EMPTY_BODY);
            }
        }
        isPauseNoticeDue = false;
        nanosUntilProbe = PROBE_INTERVAL_NANOS;
        nanosUntilReport = isReportDue ? REPORT_INTERVAL_NANOS : nanosUntilReport;
    }
}
