package io.blipdb.storage.memory;

import static java.util.Objects.requireNonNull;

import io.blipdb.storage.Mutation;
import io.blipdb.storage.StoreCursor;
import io.blipdb.storage.StoreSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** A multi-version sorted map with one writer and concurrent readers. */
final class MemoryVersions {
    private record Version(
            long number, byte @Nullable [] value, @Nullable Version previous) {}

    private final NavigableMap<byte[], Version> entries = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    void applyMutation(Mutation mutation, long versionNumber) {
        switch (mutation) {
            case Mutation.Put put -> addVersion(put.key(), put.copyValue(), versionNumber);
            case Mutation.Delete(byte[] key) -> addVersion(key, null, versionNumber);
            case Mutation.DeleteRange(byte[] from, byte[] to) ->
                selectRange(from, to).keySet().forEach(key -> addVersion(key, null, versionNumber));
        }
    }

    List<Mutation.Put> listEntries(long versionNumber) {
        List<Mutation.Put> puts = new ArrayList<>();
        StoreCursor cursor = new VersionCursor(entries, versionNumber);
        while (cursor.next()) {
            puts.add(new Mutation.Put(cursor.getKey(), cursor.getValue()));
        }
        return puts;
    }

    StoreSnapshot createSnapshot(long versionNumber) {
        return new StoreSnapshot() {
            @Override
            public byte @Nullable [] get(byte[] key, boolean cacheOnly) {
                return findValue(entries.get(key), versionNumber);
            }

            @Override
            public StoreCursor scan(byte[] from, byte[] to, boolean reverse, boolean cacheOnly) {
                NavigableMap<byte[], Version> range = selectRange(from, to);
                return new VersionCursor(reverse ? range.descendingMap() : range, versionNumber);
            }

            @Override
            public void close() {}
        };
    }

    private NavigableMap<byte[], Version> selectRange(byte[] from, byte[] to) {
        return entries.subMap(from, true, Arrays.compareUnsigned(from, to) < 0 ? to : from, false);
    }

    private void addVersion(byte[] key, byte @Nullable [] value, long versionNumber) {
        entries.put(key, new Version(versionNumber, value, entries.get(key)));
    }

    private static byte @Nullable [] findValue(@Nullable Version latest, long versionNumber) {
        Version version = latest;
        while (version != null && version.number() > versionNumber) {
            version = version.previous();
        }
        return version == null ? null : version.value();
    }

    private static final class VersionCursor implements StoreCursor {
        private final Iterator<Map.Entry<byte[], Version>> iterator;
        private final long versionNumber;
        private byte @Nullable [] key;
        private byte @Nullable [] value;

        VersionCursor(NavigableMap<byte[], Version> range, long versionNumber) {
            this.iterator = range.entrySet().iterator();
            this.versionNumber = versionNumber;
        }

        @Override
        public boolean next() {
            value = null;
            while (value == null && iterator.hasNext()) {
                Map.Entry<byte[], Version> entry = iterator.next();
                key = entry.getKey();
                value = findValue(entry.getValue(), versionNumber);
            }
            return value != null;
        }

        @Override
        public byte[] getKey() {
            return requireNonNull(key);
        }

        @Override
        public byte[] getValue() {
            return requireNonNull(value);
        }

        @Override
        public void close() {}
    }
}
