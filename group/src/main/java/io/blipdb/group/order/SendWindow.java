package io.blipdb.group.order;

import static com.google.common.base.Preconditions.checkState;

import io.blipdb.group.format.Message;
import io.blipdb.group.state.ProtocolClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fragments of one session that are not yet delivered, in counter order: ordered, then sent, then unsent. */
final class SendWindow {
    /** {@code broadcast} is set on the last fragment of a message. */
    record Fragment(long counter, byte[] payload, Outbox.@Nullable Broadcast broadcast, long createdNanos) {}

    private final Deque<Fragment> ordered = new ArrayDeque<>();
    private final Deque<Fragment> sent = new ArrayDeque<>();
    private final Deque<Fragment> unsent = new ArrayDeque<>();
    private long baseCounter = 1;
    private long nextCounter = 1;
    private long highestSentCounter;
    private long highestUnicastCounter;
    private long sizeBytes;
    private long attempt;

    /** Returns the number of rewinds so far. */
    long getAttempt() {
        return attempt;
    }

    long getBaseCounter() {
        return baseCounter;
    }

    long getNextCounter() {
        return nextCounter;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    boolean hasSent() {
        return !sent.isEmpty();
    }

    Fragment getLastSent() {
        return sent.getLast();
    }

    boolean hasUnsent() {
        return !unsent.isEmpty();
    }

    boolean wasEverSent(Fragment fragment) {
        return fragment.counter() <= highestSentCounter;
    }

    @Nullable
    Fragment getOldestUnordered() {
        return sent.isEmpty() ? unsent.peekFirst() : sent.getFirst();
    }

    List<Fragment> listFragments() {
        return Stream.of(ordered, sent, unsent).flatMap(Deque::stream).toList();
    }

    void addFragment(byte[] payload, Outbox.@Nullable Broadcast broadcast, long nowNanos) {
        unsent.add(new Fragment(nextCounter++, payload, broadcast, nowNanos));
        sizeBytes += payload.length;
    }

    /** Returns a time at or before the earlier multicast of the next unsent fragment, or {@link ProtocolClock#NEVER}. */
    long findMulticastNanos() {
        return wasNextMulticast() ? unsent.getFirst().createdNanos() : ProtocolClock.NEVER;
    }

    private boolean wasNextMulticast() {
        return wasEverSent(unsent.getFirst()) && unsent.getFirst().counter() > highestUnicastCounter;
    }

    /**
     * Marks the next unsent fragments, about one frame's worth, as sent and returns their payloads. All of them have
     * been multicast before if the first one has.
     */
    List<byte[]> takeUnsent(boolean isMulticast) {
        long limitCounter = wasNextMulticast() ? highestSentCounter : Long.MAX_VALUE;
        List<byte[]> payloads = new ArrayList<>();
        int takenBytes = 0;
        while (!unsent.isEmpty()
                && unsent.getFirst().counter() <= limitCounter
                && takenBytes < Message.Entries.TARGET_SIZE_BYTES) {
            Fragment fragment = unsent.removeFirst();
            sent.add(fragment);
            payloads.add(fragment.payload());
            takenBytes += fragment.payload().length;
        }
        highestSentCounter = Math.max(highestSentCounter, sent.getLast().counter());
        if (!isMulticast) {
            highestUnicastCounter =
                    Math.max(highestUnicastCounter, sent.getLast().counter());
        }
        return payloads;
    }

    /** Marks the fragments through {@code counter} as ordered, and returns whether that is news. */
    boolean markOrdered(long counter) {
        int previousCount = ordered.size();
        for (Fragment next = getOldestUnordered();
                next != null && next.counter() <= counter;
                next = getOldestUnordered()) {
            ordered.add(sent.isEmpty() ? unsent.removeFirst() : sent.removeFirst());
        }
        return ordered.size() > previousCount;
    }

    Fragment removeDelivered(long counter) {
        checkState(counter == baseCounter, "local fragment %s was delivered, expected %s", counter, baseCounter);
        markOrdered(counter);
        Fragment fragment = ordered.removeFirst();
        baseCounter++;
        sizeBytes -= fragment.payload().length;
        return fragment;
    }

    /** Prepares to resend what the sequencer may not have received. */
    void rewindSent() {
        attempt++;
        moveToFront(sent, unsent);
    }

    /** Counts the ordered fragments as merely sent, since a new sequencer may lack what its predecessor ordered. */
    void restartOrdering() {
        attempt++;
        moveToFront(ordered, sent);
    }

    private static void moveToFront(Deque<Fragment> source, Deque<Fragment> target) {
        while (!source.isEmpty()) {
            target.addFirst(source.removeLast());
        }
    }
}
