package io.blipdb.replication.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.Keys;
import io.blipdb.replication.RowKey;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrantedLocksTest {
    /** The end of the first differs from its start in two bytes, and the others are in one group. */
    private static final List<Integer> KEYSPACE_IDS = List.of(255, 100, 100 + RangeFilter.GROUP_COUNT);

    private static final byte[] KEY_BYTES = {0, 1, 2, 0x7F, (byte) 0x80, (byte) 0xFE, (byte) 0xFF};

    private final Random random = new Random(1);

    /** The longer prefixes exceed what the filter and the sorted keys store of a key. */
    @ParameterizedTest
    @ValueSource(ints = {0, 12, 70, 300})
    void searchFindsExactlyTheOverlappingLocks(int commonPrefixBytes) {
        var registry = new HolderRegistry();
        var granted = new GrantedLocks(1024, registry);
        List<LockHolder> holders = IntStream.range(0, 40)
                .mapToObj(id -> new LockHolder(id, 0, OwnerIdentity.NONE))
                .toList();
        holders.forEach(registry::addHolder);

        for (int step = 0; step < 8000; step++) {
            Lock probe = createRandomLock(commonPrefixBytes, 2);
            if (step > 1000) {
                granted.prepareSearch(probe);
            }
            Set<Map.Entry<LockHolder, Lock>> found = new HashSet<>();
            var _ = granted.hasConflict(probe, (holder, lock) -> {
                found.add(Map.entry(holder, lock));
                return false;
            });

            assertThat(found).as("step %s", step).isEqualTo(listOverlappingLocks(holders, probe));
            assertThat(found.isEmpty() || granted.mayHaveLock(probe)).isTrue();

            LockHolder holder = holders.get(random.nextInt(holders.size()));
            boolean isGrowing = step % 2000 < 1600;
            if (isGrowing && random.nextInt(20) > 0) {
                granted.addLock(holder, createRandomLock(commonPrefixBytes, 100));
            } else {
                int divisor = 1 + random.nextInt(3);
                granted.removeLocks(holder, index -> index % divisor == 0);
            }
        }
    }

    /** The reservations differ only in their amounts, as after ROLLBACK TO SAVEPOINT. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void keyLockTreeRemovesOnlyTheReleasedReservation(int releasedIndex) {
        var registry = new HolderRegistry();
        var holder = new LockHolder(1, 0, OwnerIdentity.NONE);
        registry.addHolder(holder);
        var granted = new GrantedLocks(1024, registry);
        Lock increment = Lock.ofKey(createRandomKey(100, 0), RowLockMode.INCREMENT);
        List<Lock> reservations = IntStream.range(0, 3)
                .mapToObj(amount -> increment.withEscrow(new Escrow(1, 0, new RowKey(new byte[] {(byte) amount}))))
                .toList();
        reservations.forEach(lock -> granted.addLock(holder, lock));
        Lock table = Lock.ofTable(100, RowLockMode.SHARED);
        for (int index = 0; index < 1000; index++) {
            granted.recordBlockedSearch(table);
        }
        granted.prepareSearch(table);
        assertThat(granted.needsScan(table)).as("the tree is missing").isFalse();

        granted.removeLocks(holder, index -> index == releasedIndex);

        assertThat(reservations)
                .filteredOn(lock -> granted.hasConflict(lock.toWaitOnly(), (_, _) -> true))
                .hasSize(2)
                .doesNotContain(reservations.get(releasedIndex));
    }

    private static Set<Map.Entry<LockHolder, Lock>> listOverlappingLocks(List<LockHolder> holders, Lock probe) {
        return holders.stream()
                .flatMap(holder -> holder.getLocks().stream().map(lock -> Map.entry(holder, lock)))
                .filter(entry -> entry.getValue().toAccess().conflictsAfter(probe.toAccess()))
                .collect(Collectors.toSet());
    }

    private Lock createRandomLock(int commonPrefixBytes, int locksPerRange) {
        int keyspaceId = KEYSPACE_IDS.get(random.nextInt(KEYSPACE_IDS.size()));
        byte[] key = createRandomKey(keyspaceId, commonPrefixBytes);
        if (random.nextInt(locksPerRange) > 0) {
            return Lock.ofKey(key, RowLockMode.EXCLUSIVE);
        }
        byte[] end = createRandomKey(keyspaceId, commonPrefixBytes);
        boolean isPrefixRange = random.nextBoolean() || Arrays.compareUnsigned(key, end) >= 0;
        return Lock.ofRange(key, isPrefixRange ? Keys.getPrefixEnd(key) : end, RowLockMode.EXCLUSIVE);
    }

    private byte[] createRandomKey(int keyspaceId, int commonPrefixBytes) {
        int prefixLength = Keys.KEYSPACE_ID_BYTES + commonPrefixBytes;
        byte[] key = Arrays.copyOf(Keys.getKeyspaceStart(keyspaceId), prefixLength + 1 + random.nextInt(5));
        for (int index = prefixLength; index < key.length; index++) {
            key[index] = KEY_BYTES[random.nextInt(KEY_BYTES.length)];
        }
        return key;
    }
}
