package io.blipdb.storage.buffer;

import static io.blipdb.storage.buffer.EntryArena.NO_ADDRESS;

import com.google.common.collect.Sets;
import io.blipdb.storage.Mutation;
import io.blipdb.storage.RecoveryPoint;
import io.blipdb.storage.Store;
import io.blipdb.storage.StoreSnapshot;
import io.blipdb.storage.cache.CachedSnapshot;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Copies a sealed buffer to the backing store, in stages. A stage ends at each version that a snapshot reads and at
 * each range deletion, and holds the last mutation of each key in key order. Usually there is only one.
 */
final class BufferDrain {
    private static final int KEYS_PER_STEP = 4096;

    private final WriteBuffer buffer;
    private final Store backingStore;
    private final Set<Long> snapshotVersions;
    private final Map<Long, Mutation> rangeDeletionByAddress = new HashMap<>();
    private final long[] stageEnds;
    private final DrainPacer pacer;
    private int keyCount;

    /** {@code snapshotVersions} includes the final version of {@code buffer}. */
    BufferDrain(WriteBuffer buffer, Store backingStore, Set<Long> snapshotVersions, DrainPacer pacer) {
        this.buffer = buffer;
        this.backingStore = backingStore;
        this.snapshotVersions = snapshotVersions;
        this.pacer = pacer;
        buffer.getRangeTombstones()
                .forEach(tombstone -> rangeDeletionByAddress.put(tombstone.address(), tombstone.range()));
        this.stageEnds = Sets.union(snapshotVersions, rangeDeletionByAddress.keySet()).stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
    }

    /** Flushes, updates the cache of {@code previousBase}, and returns a backing snapshot for each version. */
    NavigableMap<Long, CachedSnapshot> writeStages(CachedSnapshot previousBase, RecoveryPoint recoveryPoint) {
        NavigableMap<Long, CachedSnapshot> baseByVersion = new TreeMap<>();
        List<AddressList> stages = partitionEntries();
        try {
            for (int index = 0; index < stageEnds.length; index++) {
                AddressList addresses = stages.get(index);
                Iterable<List<Mutation>> batches = () -> new EntryBatches(buffer.getArena(), addresses, pacer);
                if (stageEnds.length == 1) {
                    backingStore.flushSortedBatches(batches, recoveryPoint, pacer::finishStep);
                } else {
                    batches.forEach(backingStore::write);
                }
                if (snapshotVersions.contains(stageEnds[index])) {
                    StoreSnapshot source = backingStore.createSnapshot();
                    baseByVersion.put(
                            stageEnds[index],
                            index == stageEnds.length - 1
                                    ? previousBase.createSuccessor(source)
                                    : previousBase.createIntermediate(source));
                }
                Mutation rangeDeletion = rangeDeletionByAddress.get(stageEnds[index]);
                if (rangeDeletion != null) {
                    backingStore.write(List.of(rangeDeletion));
                }
            }
            if (stageEnds.length > 1) {
                backingStore.flush(recoveryPoint);
            }
        } catch (RuntimeException failure) {
            baseByVersion.values().forEach(CachedSnapshot::release);
            throw failure;
        }
        // The cache neither admits nor evicts pages until its update ends.
        pacer.forbidDeferral();
        previousBase.applyChanges(new BufferChanges(buffer, pacer));
        return baseByVersion;
    }

    private List<AddressList> partitionEntries() {
        List<AddressList> stages =
                Stream.generate(AddressList::new).limit(stageEnds.length).toList();
        buffer.forEachLatestAddress(address -> addVersions(address, stages));
        return stages;
    }

    private void addVersions(long latestAddress, List<AddressList> stages) {
        if (++keyCount % KEYS_PER_STEP == 0) {
            pacer.finishStep();
        }
        long address = latestAddress;
        while (address != NO_ADDRESS) {
            int searchResult = Arrays.binarySearch(stageEnds, address);
            int stageIndex = searchResult < 0 ? ~searchResult : searchResult + 1;
            stages.get(stageIndex).addAddress(address);
            address = stageIndex == 0 ? NO_ADDRESS : buffer.findVisibleAddress(address, stageEnds[stageIndex - 1]);
        }
    }
}
