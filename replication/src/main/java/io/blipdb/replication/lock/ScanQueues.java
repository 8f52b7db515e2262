package io.blipdb.replication.lock;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ticker;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.snapshot.CompletionBatch;
import io.blipdb.replication.snapshot.Waiter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the work of this node's SKIP LOCKED reads of one index range. A request has to list more candidates than all requests
 * in flight will take, so without a bound the work of each would grow with their number. A read therefore needs a
 * <em>turn</em>, from its scan until the answer to its request. Reads that wait for one with an equal query share it. Thread-safe.
 */
public final class ScanQueues {
    private static final int MIN_SPARE_COUNT = 8;

    /** No turn starts while those of its range have this weight, in candidates. */
    private static final int MAX_WEIGHT = 512;

    /** Passing this many locked rows takes about as long as loading and requesting one candidate. */
    private static final int SKIPPED_ROWS_PER_WEIGHT = 8;

    /** The rows that the reads of a shared turn need together. */
    private static final int MAX_SHARED_ROW_COUNT = 128;

    /** After this time a turn no longer holds up later ones, and one whose leader has not returned to its scan ends. */
    private static final long TURN_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);

    /** A read that waits. When {@code waiter} completes, it either leads its turn or finds the result of the scan there. */
    public static final class Ticket {
        private final Object query;
        private final int rowCount;
        private final Waiter waiter;
        private volatile @Nullable Turn turn;

        /** A null {@code query} shares with no other. */
        public Ticket(@Nullable Object query, int rowCount, Waiter waiter) {
            this.query = query == null ? this : query;
            this.rowCount = rowCount;
            this.waiter = waiter;
        }

        public @Nullable Turn findTurn() {
            return turn;
        }
    }

    private enum TurnState {
        /** The leader has yet to be woken. */
        GRANTED,
        /** The leader is between two executions, or has failed. */
        SUSPENDED,
        SCANNING,
        REQUESTED,
        ENDED
    }

    /** The reads of one range. */
    private static final class Queue {
        /** Queries take turns. */
        final SequencedMap<Object, Deque<Ticket>> ticketsByQuery = new LinkedHashMap<>();

        final List<Turn> turns = new ArrayList<>();
        int weight;
        int skippedCount;

        /** A decaying maximum of the candidates that other turns, of any node, took from one turn. */
        int expectedDeniedCount;

        long lastUseNanos;

        Deque<Ticket> getTickets(Object query) {
            return ticketsByQuery.computeIfAbsent(query, _ -> new ArrayDeque<>());
        }
    }

    private final Ticker ticker;
    private final Map<RowKey, Queue> queuesByStartKey = new HashMap<>();

    ScanQueues(Ticker ticker) {
        this.ticker = ticker;
    }

    /** Returns how many candidates a request lists beyond those that it needs. */
    public static int computeSpareCount(int expectedDeniedCount) {
        return MIN_SPARE_COUNT + 2 * expectedDeniedCount;
    }

    /** Returns a turn for one read, or null if it has to wait. */
    public synchronized @Nullable Turn tryTakeTurn(byte[] startKey, int rowCount) {
        Queue queue = getQueue(startKey);
        return queue.weight < MAX_WEIGHT && queue.ticketsByQuery.isEmpty()
                ? new Turn(queue, rowCount, List.of())
                : null;
    }

    /** With {@code isRepetition}, the read was denied its rows, and keeps its position. */
    public void addTicket(byte[] startKey, Ticket ticket, boolean isRepetition) {
        changeQueues(completions -> {
            Queue queue = getQueue(startKey);
            Deque<Ticket> tickets = queue.getTickets(ticket.query);
            if (isRepetition) {
                tickets.addFirst(ticket);
            } else {
                tickets.addLast(ticket);
            }
            grantTurns(queue, completions);
        });
    }

    void onTick(long nowNanos) {
        changeQueues(completions -> queuesByStartKey.values().removeIf(queue -> {
            List.copyOf(queue.turns).forEach(turn -> turn.applyTimeout(nowNanos));
            grantTurns(queue, completions);
            return queue.turns.isEmpty()
                    && (queue.expectedDeniedCount == 0 || nowNanos - queue.lastUseNanos > TURN_TIMEOUT_NANOS);
        }));
    }

    private Queue getQueue(byte[] startKey) {
        return queuesByStartKey.computeIfAbsent(new RowKey(startKey), _ -> new Queue());
    }

    private void grantTurns(Queue queue, CompletionBatch completions) {
        while (queue.weight < MAX_WEIGHT && !queue.ticketsByQuery.isEmpty()) {
            Deque<Ticket> tickets = queue.ticketsByQuery.pollFirstEntry().getValue();
            Ticket leader = tickets.remove();
            List<Ticket> followers = new ArrayList<>();
            int rowCount = leader.rowCount;
            while (!tickets.isEmpty() && rowCount + tickets.element().rowCount <= MAX_SHARED_ROW_COUNT) {
                rowCount += tickets.element().rowCount;
                followers.add(tickets.remove());
            }
            if (!tickets.isEmpty()) {
                queue.ticketsByQuery.putLast(leader.query, tickets);
            }
            leader.turn = new Turn(queue, rowCount, followers);
            completions.addCompletion(leader.waiter, null);
        }
    }

    private void changeQueues(Consumer<CompletionBatch> change) {
        try (var completions = new CompletionBatch()) {
            synchronized (this) {
                change.accept(completions);
            }
        }
    }

    /** The scan of a leader, and the requests of that read and of its followers. */
    public final class Turn {
        private final Queue queue;
        private final int rowCount;
        private final int spareCount;
        private final long startNanos = ticker.read();
        private List<Ticket> followers;
        private TurnState state = TurnState.GRANTED;
        private long suspensionNanos;
        private int weight;
        private int pendingRequestCount;
        private int examinedCount;
        private int grantedCount;
        private volatile @Nullable SharedScan scan;

        private Turn(Queue queue, int rowCount, List<Ticket> followers) {
            this.queue = queue;
            this.rowCount = rowCount;
            this.spareCount = computeSpareCount(queue.expectedDeniedCount);
            this.followers = followers;
            queue.turns.add(this);
            queue.lastUseNanos = startNanos;
            setWeight(Math.min(rowCount, MAX_SHARED_ROW_COUNT) + spareCount, queue.skippedCount);
        }

        /** Returns the rows that the leader and its followers need. */
        public int getRowCount() {
            return rowCount;
        }

        public int getSpareCount() {
            return spareCount;
        }

        /** Returns null until the leader has shared its scan. */
        public @Nullable SharedScan findScan() {
            return scan;
        }

        /** Returns false if the turn has ended. */
        public boolean tryBeginScan() {
            synchronized (ScanQueues.this) {
                if (state == TurnState.GRANTED || state == TurnState.SUSPENDED) {
                    state = TurnState.SCANNING;
                }
                return state == TurnState.SCANNING;
            }
        }

        /** Keeps the turn for the next execution of the leader, which may never come. */
        public void suspendScan() {
            synchronized (ScanQueues.this) {
                if (state == TurnState.GRANTED || state == TurnState.SCANNING) {
                    state = TurnState.SUSPENDED;
                    suspensionNanos = ticker.read();
                }
            }
        }

        /**
         * Ends the scan. The leader and, with {@code sharedScan}, each follower then call {@link #endRequest}. Without it
         * the followers wait for another turn.
         */
        public void endScan(int candidateCount, int skippedCount, @Nullable SharedScan sharedScan) {
            changeQueues(completions -> {
                if (sharedScan == null) {
                    returnFollowers();
                }
                scan = sharedScan;
                state = TurnState.REQUESTED;
                pendingRequestCount = 1 + followers.size();
                for (Ticket follower : followers) {
                    follower.turn = this;
                    completions.addCompletion(follower.waiter, null);
                }
                followers = List.of();
                queue.skippedCount = skippedCount;
                if (weight > 0) {
                    setWeight(candidateCount, skippedCount);
                }
                grantTurns(queue, completions);
            });
        }

        /** The request was granted {@code lockCount} of the first {@code candidateCount} candidates, which it has examined. */
        public void endRequest(int candidateCount, int lockCount) {
            changeQueues(completions -> {
                examinedCount = Math.max(examinedCount, candidateCount);
                grantedCount += lockCount;
                if (--pendingRequestCount == 0) {
                    int expectedCount = queue.expectedDeniedCount;
                    queue.expectedDeniedCount =
                            Math.max(examinedCount - grantedCount, expectedCount - Math.ceilDiv(expectedCount, 16));
                    endTurn();
                    grantTurns(queue, completions);
                }
            });
        }

        /** Ends a turn whose leader does not scan. */
        public void abandonScan() {
            changeQueues(completions -> {
                endTurn();
                grantTurns(queue, completions);
            });
        }

        private void applyTimeout(long nowNanos) {
            if (state == TurnState.SUSPENDED && nowNanos - suspensionNanos > TURN_TIMEOUT_NANOS) {
                endTurn();
            } else if (nowNanos - startNanos > TURN_TIMEOUT_NANOS) {
                setWeight(0, 0);
            }
        }

        private void endTurn() {
            returnFollowers();
            setWeight(0, 0);
            state = TurnState.ENDED;
            queue.turns.remove(this);
        }

        private void returnFollowers() {
            for (Ticket follower : followers.reversed()) {
                queue.getTickets(follower.query).addFirst(follower);
            }
            followers = List.of();
        }

        private void setWeight(int candidateCount, int skippedCount) {
            int newWeight = candidateCount + skippedCount / SKIPPED_ROWS_PER_WEIGHT;
            queue.weight += newWeight - weight;
            weight = newWeight;
        }
    }
}
