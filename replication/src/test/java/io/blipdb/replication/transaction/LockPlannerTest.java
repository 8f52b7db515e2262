package io.blipdb.replication.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.replication.Keys;
import io.blipdb.replication.LockPolicy;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.lock.Lock;
import io.blipdb.replication.lock.LockSets;
import io.blipdb.replication.lock.RowLockMode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LockPlannerTest {
    private static final int PARENTS = Keys.FIRST_USER_KEYSPACE_ID;
    private static final int ROWS = PARENTS + 1;
    private static final int ENTRIES = PARENTS + 2;
    private static final Lock ROW = Lock.ofKey(createKey(ROWS, 1), RowLockMode.EXCLUSIVE);
    private static final Lock INSERT = Lock.ofInsert(createKey(ROWS, 2));
    private static final Lock ENTRY = Lock.ofInsert(createKey(ENTRIES, 2));
    private static final Lock REFERENCE = Lock.ofKey(createKey(PARENTS, 1), RowLockMode.REFERENCE);

    private final PendingLocks pending = new PendingLocks();
    private final List<Lock> heldLocks = new ArrayList<>();
    private boolean hasRoom = true;

    @Test
    void lockingReadIsAwaitedEvenIfTheTableHasNoRoom() {
        pending.addRead(ROW);
        hasRoom = false;

        LockPlan plan = planLocks(StatementKind.QUERY);

        assertThat(plan.request()).containsExactly(ROW);
        assertThat(plan.excludes()).isTrue();
        assertThat(plan.claims()).isNull();
    }

    @Test
    void insertClaimsOnlyTheKeyThatItsClientChose() {
        pending.writtenKeys = List.of(INSERT);
        pending.writtenEntries = List.of(ENTRY);
        pending.references = List.of(REFERENCE);

        assertThat(planLocks(StatementKind.WRITE).claims()).containsExactly(INSERT);
        assertThat(planLocks(StatementKind.APPEND).claims()).isEmpty();
        assertThat(planLocks(StatementKind.APPEND).request()).containsExactly(REFERENCE, INSERT, ENTRY);
    }

    @Test
    void generatedKeysOfATableWithoutIndexesAreWeakAndImplicit() {
        pending.writtenKeys = createInserts(3);

        for (StatementKind kind : List.of(StatementKind.APPEND, StatementKind.COUNTED_APPEND)) {
            LockPlan plan = planLocks(kind);
            assertThat(plan.request()).isEqualTo(createInserts(3));
            assertThat(plan.implicitKeys()).isEqualTo(createInserts(3));
            assertThat(plan.claims()).isEmpty();
            assertThat(plan.excludes()).isFalse();
        }
    }

    @Test
    void onlyTheFirstCountedKeyIsExplicitWhileTheTableHasNoRoom() {
        pending.writtenKeys = createInserts(3);
        hasRoom = false;

        assertThat(planLocks(StatementKind.COUNTED_APPEND).request()).isEqualTo(createInserts(1));
        assertThat(planLocks(StatementKind.COUNTED_APPEND).implicitKeys()).isEqualTo(createInserts(3));
        assertThat(planLocks(StatementKind.APPEND).request()).isEmpty();
        heldLocks.add(ROW);
        assertThat(planLocks(StatementKind.COUNTED_APPEND).request()).isEmpty();
    }

    @Test
    void autocommitWriteLocksImplicitly() {
        pending.addRead(ROW);
        pending.writtenKeys = List.of(INSERT);
        pending.writtenEntries = List.of(ENTRY);

        LockPlan plan = planLocks(StatementKind.AUTOCOMMIT);

        assertThat(plan.request()).isEmpty();
        assertThat(plan.implicitKeys()).containsExactly(ROW, INSERT);
        assertThat(plan.implicitEntries()).containsExactly(ENTRY);
    }

    @Test
    void laterWriteLocksImplicitlyWhileTheTableHasNoRoom() {
        pending.writtenKeys = List.of(ROW);
        hasRoom = false;
        assertThat(planLocks(StatementKind.WRITE).request()).containsExactly(ROW);

        heldLocks.add(REFERENCE);

        assertThat(planLocks(StatementKind.WRITE).request()).isEmpty();
        assertThat(planLocks(StatementKind.WRITE).implicitKeys()).containsExactly(ROW);
    }

    @Test
    void largeInsertAwaitsOneKeyAndLeavesTheOthersOptional() {
        pending.writtenKeys = createInserts(1001);

        LockPlan plan = planLocks(StatementKind.WRITE);

        assertThat(plan.request()).isEqualTo(createInserts(1));
        assertThat(plan.optionalInserts()).isEqualTo(pending.writtenKeys);
        assertThat(plan.claims()).isNull();
    }

    @Test
    void heldKeysBeyondARequestDoNotBecomeARange() {
        IntStream.rangeClosed(0, LockSets.MAX_LOCK_COUNT)
                .forEach(id -> pending.addRead(Lock.ofKey(createKey(ROWS, id), RowLockMode.EXCLUSIVE)));
        assertThat(planLocks(StatementKind.QUERY).request()).singleElement().matches(lock -> lock.end() != null);

        heldLocks.add(ROW);

        assertThat(planLocks(StatementKind.QUERY).request()).hasSize(LockSets.MAX_LOCK_COUNT);
    }

    private LockPlan planLocks(StatementKind kind) {
        return LockPlanner.planLocks(pending, LockPolicy.DEFAULT.withKind(kind), null, new LockPlanner.HeldLocks() {
            @Override
            public boolean isHeld(Lock lock) {
                return heldLocks.contains(lock);
            }

            @Override
            public boolean holdsLockInKeyspace(int keyspaceId) {
                return heldLocks.stream().anyMatch(lock -> lock.keyspaceId() == keyspaceId);
            }

            @Override
            public boolean holdsAcknowledgedLocks() {
                return !heldLocks.isEmpty();
            }

            @Override
            public boolean hasRoom(List<Lock> locks) {
                return hasRoom;
            }
        });
    }

    private static List<Lock> createInserts(int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> Lock.ofInsert(createKey(ROWS, id)))
                .toList();
    }

    private static byte[] createKey(int keyspaceId, int id) {
        return Bytes.concat(Keys.getKeyspaceStart(keyspaceId), Ints.toByteArray(id));
    }
}
