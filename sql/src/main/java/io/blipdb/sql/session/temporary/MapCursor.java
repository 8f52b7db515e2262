package io.blipdb.sql.session.temporary;

import static java.util.Objects.requireNonNull;

import io.blipdb.replication.Cursor;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** A cursor over a map that does not change meanwhile. */
final class MapCursor implements Cursor {
    private final Iterator<Map.Entry<byte[], byte[]>> entries;
    private Map.@Nullable Entry<byte[], byte[]> current;

    MapCursor(NavigableMap<byte[], byte[]> map, boolean reverse) {
        entries = (reverse ? map.descendingMap() : map).entrySet().iterator();
    }

    @Override
    public boolean next() {
        current = entries.hasNext() ? entries.next() : null;
        return current != null;
    }

    @Override
    public byte[] getKey() {
        return requireNonNull(current).getKey();
    }

    @Override
    public byte[] getValue() {
        return requireNonNull(current).getValue();
    }

    @Override
    public void close() {
        current = null;
    }
}
