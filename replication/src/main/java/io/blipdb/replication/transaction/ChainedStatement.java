package io.blipdb.replication.transaction;

import static io.blipdb.replication.transaction.SharedLists.append;
import static io.blipdb.replication.transaction.SharedLists.concat;

import io.blipdb.replication.Keys;
import io.blipdb.replication.RestartStatementException;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.certification.AccessKind;
import io.blipdb.replication.certification.ChainHeader.ExpectedValue;
import io.blipdb.replication.chain.ChainMember;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockFlag;
import io.blipdb.replication.lock.LockOwner;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a statement that is its whole transaction joins a chain instead of requesting its locks, and whether its
 * execution there may commit. That execution sees only some uncommitted writes, so all its reads are certified, and nothing but
 * its commit confirms it.
 */
final class ChainedStatement {
    private static final int MAX_ACCESS_COUNT = 256;
    private static final int MAX_WRITESET_BYTES = 32 << 10;

    /** After that the statement takes its locks by itself, which cannot starve it. */
    private static final int MAX_JOIN_COUNT = 3;

    private final TransactionData data;
    private final TransactionServices services;
    private @Nullable ChainMember member;
    private List<ExpectedValue> results = List.of();
    private int joinCount;

    /** Whether the next execution follows one that has left its chain. */
    private boolean hasLeft;

    ChainedStatement(TransactionData data) {
        this.data = data;
        this.services = data.getServices();
    }

    /** Precedes each execution but the first. */
    void beginExecution() {
        if (member != null && !member.tryBeginExecution()) {
            member = null;
            hasLeft = true;
        }
        data.getSnapshot().setChainMember(member);
    }

    /**
     * Follows an execution. Returns true if it may commit in its chain, and false if it has to take its locks. Otherwise it
     * restarts the statement.
     */
    boolean tryConfirmExecution() {
        if (member == null) {
            List<Lock> locks = hasLeft || joinCount == MAX_JOIN_COUNT ? List.of() : listHotLocks();
            hasLeft = false;
            if (locks.isEmpty()) {
                return false;
            }
            joinCount++;
            member = services.chains()
                    .joinChain(
                            locks,
                            data.getSnapshot().getExecutor(),
                            data.getSettings().getLockWaitTimeoutNanos());
            throw new RestartStatementException(member.getTurn());
        }
        if (!isChainable() || !isUnobstructed(member)) {
            throw restartWithoutChain();
        }
        results = listResults(member);
        data.getStatementLocks().endExecution();
        return true;
    }

    /** Discards an execution in the chain. */
    RestartStatementException restartWithoutChain() {
        leaveChain();
        hasLeft = true;
        return data.restartOnLatestSnapshot();
    }

    void leaveChain() {
        if (member != null) {
            member.leaveChain();
            member = null;
            data.getSnapshot().setChainMember(null);
        }
    }

    /** Returns the member whose execution has been confirmed, or null. The commit is then responsible for it. */
    @Nullable
    ChainMember takeMember() {
        ChainMember taken = member;
        member = null;
        return taken;
    }

    /** Returns what the confirmed execution leaves in the keys that it has written or locked. */
    List<ExpectedValue> getResults() {
        return results;
    }

    /** Returns the exclusive locks for which statements queue, or none if this one cannot be chained. */
    private List<Lock> listHotLocks() {
        PendingLocks pending = data.getStatementLocks().getPending();
        if (data.getWriteCount() == 0 || pending.readKeys.size() + pending.writtenKeys.size() > MAX_ACCESS_COUNT) {
            return List.of();
        }
        LockOwner owner = data.getSettings().getLockOwner();
        List<Lock> hotLocks = List.of();
        for (Lock lock : concat(pending.readKeys, pending.writtenKeys)) {
            if (lock.flag() == LockFlag.NONE
                    && (lock.mode() == RowLockMode.EXCLUSIVE || lock.mode() == RowLockMode.PARENT)
                    && isHot(lock, owner)) {
                hotLocks = append(hotLocks, lock);
            }
        }
        // The lock table does not see the wait of a member, so that must hold nothing which could close a cycle.
        return hotLocks.isEmpty()
                        || !isChainable()
                        || scansOwnWrites()
                        || services.locks().mayHoldAnyLock(owner)
                ? List.of()
                : LockSets.coverLocks(hotLocks);
    }

    /** A wait counts before the lock table has it, or the first buyers of a sale would all queue there one by one. */
    private boolean isHot(Lock lock, LockOwner owner) {
        if (!services.contention().isContended(lock.key())
                && !services.locks().tryLockImplicitly(owner, List.of(lock), List.of(), false)) {
            services.contention().recordConflict(lock.key());
        }
        return services.contention().isContended(lock.key());
    }

    private boolean isChainable() {
        StatementLocks statement = data.getStatementLocks();
        PendingLocks pending = statement.getPending();
        return data.getWriteCount() > 0
                && data.getTable().getAccesses().size() <= MAX_ACCESS_COUNT
                && data.getTable().getEncodedBytes() <= MAX_WRITESET_BYTES
                && statement.getRestarts().isAllowed()
                && !statement.locksPlainReads()
                && !pending.skipsLockedRows
                && pending.readRanges.isEmpty()
                && pending.immediateLocks.isEmpty()
                && pending.immediateGaps.isEmpty();
    }

    /** The next statement of the same kind would scan this one's writes, which only reads of single keys can see. */
    private boolean scansOwnWrites() {
        List<Access> accesses = data.getTable().getAccesses();
        return accesses.stream()
                .anyMatch(range -> range.end() != null
                        && accesses.stream()
                                .anyMatch(write -> write.kind() == AccessKind.WRITE
                                        && Keys.isInRange(write.key(), range.key(), range.end())));
    }

    /** Returns false if the execution has scanned a key of an earlier member, or would have to wait for another transaction. */
    private boolean isUnobstructed(ChainMember active) {
        for (Access access : data.getTable().getAccesses()) {
            if (access.end() != null && active.hasValueInRange(access.key(), access.end())) {
                return false;
            }
        }
        PendingLocks pending = data.getStatementLocks().getPending();
        LockOwner owner = active.getLockOwner();
        List<Lock> gaps = concat(pending.gaps, pending.absentParents);
        return pending.reservation == null
                && services.locks()
                        .tryLockImplicitly(
                                owner,
                                omitChainLocks(concat(pending.readKeys, pending.writtenKeys), active),
                                omitChainLocks(concat(pending.writtenEntries, pending.references), active),
                                false)
                && (gaps.isEmpty()
                        || services.locks()
                                .getTable()
                                .listInsertLocks(owner, gaps)
                                .isEmpty());
    }

    private static List<Lock> omitChainLocks(List<Lock> locks, ChainMember active) {
        return locks.stream().filter(lock -> !active.isLockedKey(lock.key())).toList();
    }

    /** The result of a delta is not known before its commit. Keys that were written or locked without a read conflict with earlier members too. */
    private List<ExpectedValue> listResults(ChainMember active) {
        TransactionTable table = data.getTable();
        List<ExpectedValue> values = new ArrayList<>();
        for (Access access : table.getAccesses()) {
            if (access.end() == null && access.kind().needsLock()) {
                active.useValue(access.key());
                if (table.findWrite(access.key(), table.getWriteCount()) == null) {
                    values.add(
                            new ExpectedValue(access.key(), data.getSnapshot().readValue(access.key())));
                }
            }
        }
        for (Write write : table.listEffectiveWrites()) {
            if (write.delta() == null) {
                values.add(new ExpectedValue(write.access().key(), write.value()));
            }
        }
        return values;
    }
}
