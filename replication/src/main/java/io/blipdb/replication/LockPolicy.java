package io.blipdb.replication;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How one statement locks.
 *
 * @param waitTimeout the limit of each row lock wait
 * @param children null unless the statement's EXCLUSIVE reads may lock foreign key parents. They then exclude the REFERENCED
 *     reads of other transactions. For a row to which the transaction has referred itself, they do so from its next uncertified
 *     read of these keyspaces on.
 * @param allowsChaining whether an AUTOCOMMIT statement may execute on the uncommitted writes of others that need its rows. The caller
 *     shows nothing of an execution before its commit, and retries it after a conflict.
 */
public record LockPolicy(
        StatementKind kind,
        Duration waitTimeout,
        Replay replay,
        @Nullable ChildKeyspaces children,
        boolean allowsChaining,
        Order order) {
    public static final LockPolicy DEFAULT =
            new LockPolicy(StatementKind.QUERY, Duration.ofSeconds(50), Replay.NONE, null, false, Order.KEYS);

    /**
     * Why the statement is repeated after its client got the answer. It then waits for no lock that followed the original, and
     * its rollbacks release nothing that later statements may need.
     */
    public enum Replay {
        NONE,
        CONFLICT,
        /** SKIP_LOCKED also skips every row whose lock the transaction has not taken over. */
        MOVE
    }

    /** The order of the locks in one request. */
    public enum Order {
        /** Two such requests cannot deadlock each other. */
        KEYS,
        /**
         * The same for an AUTOCOMMIT statement that is the victim of any deadlock. After a DEADLOCK the caller retries it with
         * {@link #ACCESSES}. A cycle without an open transaction is a CONFLICT instead.
         */
        YIELDING_KEYS,
        /**
         * As the execution has locked them, so that it deadlocks only where InnoDB would. It takes no deltas, which are reserved first.
         * An AUTOCOMMIT statement that holds no lock yet waits for them together, and is then in no deadlock.
         */
        ACCESSES
    }

    public boolean isReplay() {
        return replay != Replay.NONE;
    }

    public LockPolicy withKind(StatementKind newKind) {
        return new LockPolicy(newKind, waitTimeout, replay, children, allowsChaining, order);
    }

    public LockPolicy withOrder(Order newOrder) {
        return new LockPolicy(kind, waitTimeout, replay, children, allowsChaining, newOrder);
    }

    public LockPolicy withChaining(boolean isAllowed) {
        return new LockPolicy(kind, waitTimeout, replay, children, isAllowed, order);
    }

    public LockPolicy withWaitTimeout(Duration newTimeout) {
        return new LockPolicy(kind, newTimeout, replay, children, allowsChaining, order);
    }

    public LockPolicy withChildren(@Nullable ChildKeyspaces newChildren) {
        return new LockPolicy(kind, waitTimeout, replay, newChildren, allowsChaining, order);
    }
}
