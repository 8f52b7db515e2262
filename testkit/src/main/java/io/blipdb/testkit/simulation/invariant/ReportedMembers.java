package io.blipdb.testkit.simulation.invariant;

import static io.blipdb.testkit.simulation.invariant.InvariantViolation.checkInvariant;

import io.blipdb.group.Member;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.VoterSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** From the report that a change of members is done until the next request, every commit is on a quorum of them. */
public final class ReportedMembers {
    private int lastRequestId;
    private @Nullable VoterSet reportedVoters;

    /** Returns the id of a new request. */
    public int recordRequest() {
        reportedVoters = null;
        return ++lastRequestId;
    }

    public void recordCompletion(int requestId, List<Member> members) {
        if (requestId == lastRequestId) {
            reportedVoters = VoterSet.createUnassigned(members);
        }
    }

    /** Returns the members that were reported as in force, unless a later change was requested. */
    public @Nullable VoterSet getReportedVoters() {
        return reportedVoters;
    }

    void checkDelivered(DiskLedger ledger, LogPosition position) {
        checkInvariant(
                reportedVoters == null
                        || DiskLedger.isQuorum(reportedVoters, voter -> ledger.hasSynced(voter.memberId(), position)),
                ReportedMembers.class,
                "%s is delivered before a quorum of the reported members %s has synced it",
                position,
                String.valueOf(reportedVoters));
    }
}
