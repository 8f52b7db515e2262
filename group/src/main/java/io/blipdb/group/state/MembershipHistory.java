package io.blipdb.group.state;

import io.blipdb.group.format.Membership;
import io.blipdb.group.format.MembershipCodec;
import io.blipdb.group.format.Payloads;
import io.blipdb.group.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The last committed membership and those after it, so that truncating the log restores the previous one. */
final class MembershipHistory {
    /** {@code membership} is the translation of {@code logged}. */
    private record Item(long seqno, Membership logged, Membership membership) {}

    private final List<Item> items = new ArrayList<>();

    private UnaryOperator<Membership> translator = UnaryOperator.identity();

    /** Applies {@code newTranslator} to the present and all later memberships. */
    void setTranslator(UnaryOperator<Membership> newTranslator) {
        translator = newTranslator;
        repeatTranslation();
    }

    /** Follows a change of the state on which the translator depends. */
    void repeatTranslation() {
        items.replaceAll(item -> createItem(item.seqno(), item.logged()));
    }

    void resetTo(long seqno, Membership membership) {
        items.clear();
        items.add(createItem(seqno, membership));
    }

    /** Replaces what is known up to {@code seqno}, and keeps later entries. */
    void replacePrefix(long seqno, Membership membership) {
        items.removeIf(item -> item.seqno() <= seqno);
        items.addFirst(createItem(seqno, membership));
    }

    void onAppended(LogEntry entry) {
        if (Payloads.isMembership(entry.payload())) {
            items.add(createItem(entry.seqno(), MembershipCodec.decode(entry.payload())));
        }
    }

    void truncateAfter(long seqno) {
        items.removeIf(item -> item.seqno() > seqno);
    }

    void onCommitted(long seqno) {
        while (items.size() > 1 && items.get(1).seqno() <= seqno) {
            items.removeFirst();
        }
    }

    /** Returns whether {@code condition} holds whichever of the uncommitted memberships are truncated. */
    boolean isAlwaysTrue(Predicate<Membership> condition) {
        return items.stream().map(Item::membership).allMatch(condition);
    }

    Membership getCommitted() {
        return items.getFirst().membership();
    }

    Membership getLatest() {
        return items.getLast().membership();
    }

    long getLatestSeqno() {
        return items.getLast().seqno();
    }

    private Item createItem(long seqno, Membership logged) {
        return new Item(seqno, logged, translator.apply(logged));
    }
}
