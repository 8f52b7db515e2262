package io.blipdb.group.order;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.log.Log;
import io.blipdb.group.log.LogEntry;
import io.blipdb.group.state.Replica;
import java.util.List;

/**
 * Copies entries between logs. A member may copy from any log that is better than its own, not only the sequencer's: a
 * better log contains every entry that this member has helped to commit.
 */
public final class LogMatcher {
    private LogMatcher() {}

    /** Wraps consecutive {@code entries} of the local log in a message. */
    static Message.Entries describeEntries(Replica replica, List<LogEntry> entries, boolean streamed) {
        Log log = replica.getLog();
        long previousSeqno = entries.getFirst().seqno() - 1;
        return new Message.Entries(
                streamed,
                new LogPosition(log.getEpoch(previousSeqno), previousSeqno),
                log.getEpochStartSeqno(previousSeqno),
                replica.getLast(),
                replica.getCommitted().seqno(),
                entries);
    }

    /**
     * Appends what is new in {@code source}, which must leave no gap, and removes local entries that conflict with it.
     */
    public static void mergeEntries(Replica replica, Message.Entries source) {
        if (!source.sourceLast().isAfter(replica.getLast())) {
            return;
        }
        Log log = replica.getLog();
        replica.promiseEpoch(source.sourceLast().epoch());
        LogPosition previous = source.previous();
        if (conflictsWith(log, previous.seqno(), previous.epoch())) {
            if (mayTruncate(replica, source, previous.seqno())) {
                replica.truncateAfter(findLastPossibleMatch(replica, source));
            }
            return;
        }
        for (LogEntry entry : source.entries()) {
            if (conflictsWith(log, entry.seqno(), entry.epoch())) {
                if (!mayTruncate(replica, source, entry.seqno())) {
                    return;
                }
                replica.truncateAfter(entry.seqno() - 1);
            }
            if (entry.seqno() > log.getLastSeqno()) {
                replica.appendEntry(entry);
            }
        }
        replica.commitThrough(Math.min(source.sourceCommittedSeqno(), source.getLastSeqno()));
    }

    private static boolean conflictsWith(Log log, long seqno, long epoch) {
        return seqno <= log.getLastSeqno() && seqno >= log.getFirstSeqno() - 1 && log.getEpoch(seqno) != epoch;
    }

    /** A source that contradicts a committed entry is from an abandoned epoch, unless it claims a commit too. */
    private static boolean mayTruncate(Replica replica, Message.Entries source, long conflictSeqno) {
        boolean committedLocally = conflictSeqno <= replica.getCommitted().seqno();
        if (committedLocally && conflictSeqno <= source.sourceCommittedSeqno()) {
            throw DivergenceException.createForLostCommit(conflictSeqno);
        }
        return !committedLocally;
    }

    /** Skips the local entries that cannot match, given the run of one epoch that the source reports. */
    private static long findLastPossibleMatch(Replica replica, Message.Entries source) {
        long sourceEpoch = source.previous().epoch();
        long seqno = source.previous().seqno() - 1;
        for (; seqno > replica.getCommitted().seqno(); seqno--) {
            long epoch = replica.getLog().getEpoch(seqno);
            if (epoch == sourceEpoch || (epoch < sourceEpoch && seqno < source.previousEpochStartSeqno())) {
                break;
            }
        }
        return seqno;
    }
}
