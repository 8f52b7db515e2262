package io.blipdb.bench.onsale;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The bookings that later requests read or advance. All load threads share them, so a booking's next request goes to
 * any node, whichever node committed it. Thread-safe.
 */
final class CommittedBookings {
    private static final int RECENT_BOOKINGS_PER_THREAD = 256;

    private final Queue<Booking> held = new ConcurrentLinkedQueue<>();
    private final List<Booking> purchased = new ArrayList<>();
    private final AtomicReferenceArray<@Nullable Booking> recent;
    private final AtomicLong commitCount = new AtomicLong();

    CommittedBookings(int threadCount) {
        recent = new AtomicReferenceArray<>(threadCount * RECENT_BOOKINGS_PER_THREAD);
    }

    void recordCommit(Booking booking, BookingStatus status) {
        recent.set((int) (commitCount.getAndIncrement() % recent.length()), booking);
        if (status == BookingStatus.HELD) {
            held.add(booking);
        } else if (status == BookingStatus.PURCHASED) {
            addPurchased(booking);
        }
    }

    @Nullable
    Booking takeOldestHeld() {
        return held.poll();
    }

    synchronized @Nullable Booking takeRandomPurchased(RandomGenerator random) {
        if (purchased.isEmpty()) {
            return null;
        }
        Collections.swap(purchased, random.nextInt(purchased.size()), purchased.size() - 1);
        return purchased.removeLast();
    }

    @Nullable
    Booking pickRecent(RandomGenerator random) {
        return recent.get(random.nextInt(Math.clamp(commitCount.get(), 1, recent.length())));
    }

    private synchronized void addPurchased(Booking booking) {
        purchased.add(booking);
    }
}
