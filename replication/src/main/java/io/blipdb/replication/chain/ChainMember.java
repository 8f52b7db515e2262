package io.blipdb.replication.chain;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.ChainHeader;
import io.blipdb.replication.certification.ChainHeader.ExpectedValue;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.snapshot.Waiter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One statement in a {@link Chain}. Its transaction's thread uses it, and then the one that learns the outcome of its commit. */
public final class ChainMember {
    private final StatementChains chains;
    private final long startNanos;
    private final long timeoutNanos;
    private final Map<RowKey, ExpectedValue> usedValues = new LinkedHashMap<>();
    private boolean keepsLocks;
    private int startRoundCount;
    private volatile boolean hasFailed;

    final Waiter waiter;

    /** It changes only before the activation. */
    volatile @Nullable Chain chain;

    volatile boolean isActivated;

    ChainMember(StatementChains chains, Waiter waiter, long startNanos, long timeoutNanos) {
        this.chains = chains;
        this.waiter = waiter;
        this.startNanos = startNanos;
        this.timeoutNanos = timeoutNanos;
    }

    /** The future completes when the statement may execute, or when the chain's locks have been refused. */
    public CompletableFuture<@Nullable Void> getTurn() {
        return waiter.future();
    }

    /** Starts an execution. Returns false if the chain's locks have been refused. */
    public boolean tryBeginExecution() {
        usedValues.clear();
        return isActivated;
    }

    public LockOwner getLockOwner() {
        return getChain().owner;
    }

    /** Returns whether the chain has locked {@code key}, or an earlier member has written it. */
    public boolean isChainedKey(byte[] key) {
        return findValue(key) != null || isLockedKey(key);
    }

    /** Returns whether the chain holds {@code key}, or is about to. */
    public boolean isLockedKey(byte[] key) {
        for (Lock lock : getChain().locks) {
            if (Arrays.equals(lock.key(), key)) {
                return true;
            }
        }
        return false;
    }

    /** Returns what the earlier members leave in {@code key}, or null if they have not used it. */
    public @Nullable ExpectedValue findValue(byte[] key) {
        return getChain().pendingValues.get(new RowKey(key));
    }

    /** Like {@link #findValue}, and makes the commit depend on that value. */
    @CanIgnoreReturnValue
    public @Nullable ExpectedValue useValue(byte[] key) {
        ExpectedValue value = findValue(key);
        if (value != null) {
            usedValues.put(new RowKey(key), value);
        }
        return value;
    }

    /**
     * Like {@link #findValue} for the highest generated id. Any transaction may raise {@code key}, so the commit depends on the
     * predecessor's rows instead. The locked row alone would not do: if the predecessor fails, another transaction may leave
     * the same value in it, and generate a higher id.
     */
    public @Nullable ExpectedValue useMaximum(byte[] key) {
        ExpectedValue maximum = findValue(key);
        if (maximum != null) {
            for (ExpectedValue value : getChain().latestValues) {
                if (Keys.getKeyspaceId(value.key()) >= Keys.FIRST_USER_KEYSPACE_ID) {
                    useValue(value.key());
                }
            }
        }
        return maximum;
    }

    public boolean hasValueInRange(byte[] from, byte[] to) {
        return !getChain()
                .pendingValues
                .subMap(new RowKey(from), new RowKey(to))
                .isEmpty();
    }

    /** Precedes the broadcast of the statement's writeset. */
    public ChainHeader prepareCommit() {
        startRoundCount = getChain().roundCount;
        keepsLocks = chains.tryKeepLocks(getChain());
        return new ChainHeader(List.copyOf(usedValues.values()), keepsLocks);
    }

    /** Follows that broadcast, and lets the next member, or the next chain, execute on the statement's {@code results}. */
    public void passOn(List<ExpectedValue> results) {
        if (keepsLocks) {
            getChain().addValues(results);
            leaveChain();
        } else if (!hasFailed) {
            chains.sendHandoff(getChain(), results);
        }
    }

    /** Follows the outcome of the writeset that {@link #passOn} has followed. */
    public void endCommit(boolean isCommitted) {
        hasFailed = !isCommitted;
        if (hasFailed || !keepsLocks) {
            chains.endChain(getChain(), isCommitted);
        } else {
            getChain().roundCount = startRoundCount + 1;
        }
    }

    /** Ends the statement's wait or turn without a writeset. */
    public void leaveChain() {
        chains.removeMember(this);
    }

    boolean hasTimedOut(long nowNanos) {
        return nowNanos - startNanos >= timeoutNanos;
    }

    private Chain getChain() {
        return requireNonNull(chain);
    }
}
