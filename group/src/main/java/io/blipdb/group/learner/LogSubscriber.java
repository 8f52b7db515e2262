package io.blipdb.group.learner;

import static java.util.Objects.requireNonNull;

import io.blipdb.group.DivergenceException;
import io.blipdb.group.format.LearnerMessage;
import io.blipdb.group.format.LearnerMessage.Digest;
import io.blipdb.group.format.LearnerMessage.Subscription;
import io.blipdb.group.format.LogPosition;
import io.blipdb.group.format.Message;
import io.blipdb.group.order.LogMatcher;
import io.blipdb.group.order.LogSources;
import io.blipdb.group.state.ConditionTimer;
import io.blipdb.group.state.NodeContext;
import io.blipdb.group.state.Replica;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills a learner's log from one source at a time: the upstream, or else any node that still holds the next entry. */
final class LogSubscriber implements LogSources {
    private final NodeContext context;
    private final Replica replica;
    private final Sources sources;
    private final ConditionTimer unavailableTimer;
    private int sourceId = LearnerMessage.NO_NODE;
    private long attempt;
    private long unreportedBytes;
    private boolean isReportDue;
    private boolean isBeyondRetention;

    LogSubscriber(NodeContext context, Sources sources) {
        this.context = context;
        this.replica = context.replica();
        this.sources = sources;
        this.unavailableTimer = new ConditionTimer(context.clock());
        // A source must not take the first attempt of this process for one of an earlier process.
        this.attempt = context.generateId();
    }

    int getSourceId() {
        return sourceId;
    }

    /** Returns whether the source needs a report now, to restart its feed or to advance its window. */
    boolean isReportDue() {
        return isReportDue || unreportedBytes >= Message.Entries.TARGET_SIZE_BYTES;
    }

    Subscription takeSubscription() {
        isReportDue = false;
        unreportedBytes = 0;
        return new Subscription(sourceId, attempt, getLastSeqno());
    }

    /** Returns whether the members that answer have discarded the next entry. */
    boolean needsLearnerSources() {
        List<Source> members = sources.getAll().stream()
                .filter(source -> source.isMember() && source.isInContact())
                .toList();
        return !members.isEmpty()
                && (members.stream().noneMatch(source -> source.canContinue(getLastSeqno()))
                        || !replica.isMembershipKnown());
    }

    void onEntries(Message.Entries entries) {
        // After a gap, the next digest restarts the feed.
        if (entries.previous().seqno() <= getLastSeqno()
                && replica.getDurability().hasCapacity()) {
            LogMatcher.mergeEntries(replica, entries);
            unreportedBytes += entries.computeSizeBytes();
        }
    }

    /** A digest follows the entries that it counts as sent, so they are lost if they have not arrived. */
    void onDigest(Source source, Digest digest) {
        LogPosition committed = replica.getCommitted();
        if (digest.source().committed().contradicts(committed)
                || sources.getMembership()
                        .evidence()
                        .findContradiction(committed)
                        .contradicts(committed)) {
            throw DivergenceException.createForLostCommit(committed.seqno());
        }
        if (source.node.id() == sourceId
                && digest.sent().attempt() == attempt
                && digest.sent().lastSeqno() > getLastSeqno()) {
            restartFeed();
        }
    }

    void selectSource(@Nullable Source upstream) {
        Source source = findSource(upstream);
        int selectedId =
                source == null || !replica.getDurability().hasCapacity() ? LearnerMessage.NO_NODE : source.node.id();
        if (selectedId != sourceId) {
            sourceId = selectedId;
            restartFeed();
        }
        // A donor's pinned log may be the only one with the entry, and its blip must not cost another full copy.
        boolean isRetained = sources.getAll().stream()
                .anyMatch(other -> other.hasEntryAfter(getLastSeqno())
                        && !context.clock()
                                .hasElapsed(other.heardNanos, context.timeouts().evictionNanos()));
        isBeyondRetention = unavailableTimer.hasHeld(
                !isRetained && sources.findCommittedSeqno() > getLastSeqno(),
                2 * context.timeouts().contactNanos());
    }

    @Override
    public boolean isBeyondRetention() {
        return isBeyondRetention;
    }

    /** Standbys come before replicas, and those before members, whose resources the cluster needs most. */
    @Override
    public List<Integer> listDonorIds(long seqno) {
        String zone = requireNonNull(context.config().learner()).zone();
        return sources.getAll().stream()
                .filter(source -> source.isInContact()
                        && source.status.appliedSeqno() > seqno
                        && (source.isMember() || source.status.isFit()))
                .sorted(Comparator.<Source, Boolean>comparing(source -> !sources.isStandby(source.node.id()))
                        .thenComparing(Source::isMember)
                        .thenComparing(source -> !source.status.isFit())
                        .thenComparing(source -> source.status.isSequencer())
                        .thenComparing(source -> !source.node.zone().equals(zone)))
                .map(source -> source.node.id())
                .toList();
    }

    @Override
    public void onFullCopyInstalled() {
        unavailableTimer.reset();
        isBeyondRetention = false;
        restartFeed();
    }

    private @Nullable Source findSource(@Nullable Source upstream) {
        if (upstream != null
                && upstream.canContinue(getLastSeqno())
                && (upstream.wasFitWithin(sources.getSwitchDelayNanos()) || upstream.hasEntryAfter(getLastSeqno()))) {
            return upstream;
        }
        return sources.getAll().stream()
                .filter(source -> source.isInContact() && source.hasEntryAfter(getLastSeqno()))
                .max(Comparator.<Source, Boolean>comparing(source -> source.node.id() == sourceId)
                        .thenComparingLong(source -> source.status.committed().seqno()))
                .orElse(upstream);
    }

    private void restartFeed() {
        attempt++;
        isReportDue = true;
    }

    private long getLastSeqno() {
        return replica.getLog().getLastSeqno();
    }
}
