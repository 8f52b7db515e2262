package io.blipdb.server.archive;

import io.blipdb.group.GroupStatus;
import io.blipdb.group.GroupStatus.MemberStatus;
import io.blipdb.group.log.RetentionStatus;
import io.blipdb.server.archive.ArchiveMessage.Report;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * What this member knows of all archives. Each entry through the covered seqno is in some archive, or in a gap that was
 * accepted or that no log can fill. No archive skips a later entry, so the end of each archive is covered. Thread-safe.
 */
final class ArchiveCoverage {
    private final int localId;
    private final Map<Integer, RetentionStatus> logsByMember = new HashMap<>();
    private final Set<Integer> archiverIds = new TreeSet<>();
    private long coveredSeqno;

    ArchiveCoverage(int localId, boolean isArchiving) {
        this.localId = localId;
        if (isArchiving) {
            archiverIds.add(localId);
        }
    }

    /** Adds what another member, or an earlier process, knew. What a member has reported of itself takes precedence. */
    synchronized void addKnowledge(long seqno, Set<Integer> reportedArchiverIds) {
        advanceTo(seqno);
        reportedArchiverIds.stream()
                .filter(memberId -> memberId != localId && !logsByMember.containsKey(memberId))
                .forEach(archiverIds::add);
    }

    synchronized void addReport(int senderId, Report report) {
        logsByMember.remove(senderId);
        archiverIds.remove(senderId);
        addKnowledge(report.coveredSeqno(), report.archiverIds());
        logsByMember.put(senderId, report.log());
    }

    synchronized void advanceTo(long seqno) {
        coveredSeqno = Math.max(coveredSeqno, seqno);
    }

    /** Returns the first entry that the log must keep. */
    synchronized long getUnarchivedSeqno() {
        return archiverIds.isEmpty() ? Long.MAX_VALUE : coveredSeqno + 1;
    }

    /** Forgets removed members, skips the entries that no member holds, and returns this member's report. */
    synchronized Report updateLocalStatus(GroupStatus status, RetentionStatus localLog) {
        logsByMember.put(localId, localLog);
        if (status.primary()) {
            List<Integer> memberIds = listMemberIds(status, _ -> true);
            archiverIds.retainAll(memberIds);
            // The first archive starts with what the view holds. Later, an absent member may hold the only copy.
            List<Integer> holderIds = coveredSeqno == 0 ? status.view().listIdsWithoutReplicas() : memberIds;
            if (!archiverIds.isEmpty() && logsByMember.keySet().containsAll(holderIds)) {
                holderIds.stream().mapToLong(id -> getFirstSeqno(id) - 1).min().ifPresent(this::advanceTo);
            }
        }
        return new Report(coveredSeqno, Set.copyOf(archiverIds), localLog);
    }

    /** Returns the reachable members whose logs hold the committed entry {@code seqno}. */
    synchronized List<Integer> listHolderIds(GroupStatus status, long seqno) {
        return listMemberIds(status, member -> member.reachable() && member.appliedSeqno() >= seqno).stream()
                .filter(memberId -> memberId != localId && getFirstSeqno(memberId) <= seqno)
                .toList();
    }

    /** Returns where an archive that cannot get the entry {@code seqno} continues: {@code seqno} if it must wait. */
    synchronized long findContinuationSeqno(GroupStatus status, long seqno) {
        if (!logsByMember.keySet().containsAll(status.view().listIdsWithoutReplicas())) {
            return seqno;
        }
        return listMemberIds(status, MemberStatus::reachable).stream()
                .mapToLong(this::getFirstSeqno)
                .filter(firstSeqno -> firstSeqno > seqno)
                .reduce(Math.max(seqno, coveredSeqno + 1), Math::min);
    }

    /** Returns the error message for writes while a running member has no room for more unarchived entries. */
    synchronized Optional<String> findWriteRefusal(GroupStatus status) {
        return findRefusal(status, RetentionStatus::writeLimitSeqno);
    }

    /** Like {@link #findWriteRefusal}, for new locks. */
    synchronized Optional<String> findLockRefusal(GroupStatus status) {
        return findRefusal(status, RetentionStatus::lockLimitSeqno);
    }

    private Optional<String> findRefusal(GroupStatus status, ToLongFunction<RetentionStatus> limitSeqno) {
        List<String> archiverNames = status.listAllMembers().stream()
                .filter(member -> archiverIds.contains(member.member().id()))
                .map(member -> member.member().name())
                .toList();
        return status.listAllMembers().stream()
                .filter(member -> !archiverNames.isEmpty()
                        && member.reachable()
                        && isBacklogFull(member.member().id(), limitSeqno))
                .findFirst()
                .map(member ->
                        ("The table is full: the archive of %s lacks the commits after seqno %d, and the log of %s"
                                        + " has no room for more. Repair the archive, or run `blipdb backup accept-gap`")
                                .formatted(
                                        String.join(" and ", archiverNames),
                                        coveredSeqno,
                                        member.member().name()));
    }

    private boolean isBacklogFull(int memberId, ToLongFunction<RetentionStatus> limitSeqno) {
        RetentionStatus log = logsByMember.get(memberId);
        return log != null && getUnarchivedSeqno() < limitSeqno.applyAsLong(log);
    }

    private long getFirstSeqno(int memberId) {
        RetentionStatus log = logsByMember.get(memberId);
        return log == null ? Long.MAX_VALUE : log.firstSeqno();
    }

    private static List<Integer> listMemberIds(GroupStatus status, Predicate<MemberStatus> condition) {
        return status.listAllMembers().stream()
                .filter(condition)
                .map(member -> member.member().id())
                .toList();
    }
}
