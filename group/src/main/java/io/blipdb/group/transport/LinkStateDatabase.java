package io.blipdb.group.transport;

import static io.blipdb.group.transport.Transport.MAX_MEMBER_COUNT;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The newest known link report of every member, exchanged whole in probes. Reports need no expiry: a link counts only
 * if both of its ends report it, so the last report of an unreachable member leads nowhere.
 */
final class LinkStateDatabase {
    private static final int REPORT_BYTES = 1 + 3 * Long.BYTES;

    private final int localId;
    private final LinkReport[] reports = new LinkReport[MAX_MEMBER_COUNT];
    private boolean hasChanged;

    LinkStateDatabase(int localId) {
        this.localId = localId;
        Arrays.fill(reports, LinkReport.NONE);
    }

    void setLocalReport(long heardMask, long stableMask) {
        LinkReport current = reports[localId];
        if (heardMask != current.heardMask() || stableMask != current.stableMask()) {
            reports[localId] = new LinkReport(current.version() + 1, heardMask, stableMask);
            hasChanged = true;
        }
    }

    /** Returns whether a report changed since the last call. */
    boolean pollChange() {
        boolean result = hasChanged;
        hasChanged = false;
        return result;
    }

    Topology computeTopology() {
        return new Topology(localId, reports.clone());
    }

    byte[] encodeReports() {
        ByteBuffer output = ByteBuffer.allocate(MAX_MEMBER_COUNT * REPORT_BYTES);
        for (int memberId = 0; memberId < MAX_MEMBER_COUNT; memberId++) {
            LinkReport report = reports[memberId];
            if (report.version() > 0) {
                output.put((byte) memberId)
                        .putLong(report.version())
                        .putLong(report.heardMask())
                        .putLong(report.stableMask());
            }
        }
        return Arrays.copyOf(output.array(), output.position());
    }

    void mergeReports(ByteBuffer input) {
        if (input.remaining() % REPORT_BYTES != 0) {
            throw new MalformedPacketException(
                    "probe length " + input.remaining() + " is not a multiple of " + REPORT_BYTES);
        }
        while (input.hasRemaining()) {
            int memberId = PacketType.readByteBelow(input, MAX_MEMBER_COUNT);
            mergeReport(memberId, new LinkReport(input.getLong(), input.getLong(), input.getLong()));
        }
    }

    private void mergeReport(int memberId, LinkReport received) {
        LinkReport current = reports[memberId];
        if (memberId == localId && received.version() >= current.version() && !received.equals(current)) {
            // A report from before this process started. Overtaking its version replaces it everywhere.
            reports[memberId] = new LinkReport(received.version() + 1, current.heardMask(), current.stableMask());
            hasChanged = true;
        } else if (received.version() > current.version()) {
            reports[memberId] = received;
            hasChanged = true;
        }
    }
}
