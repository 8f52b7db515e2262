package io.blipdb.storage.buffer;

import java.util.ArrayList;
import java.util.List;

/** The addresses of the entries that one stage of a drain writes, in chunks that fit ZGC's small pages. */
final class AddressList {
    private static final int CHUNK_SHIFT = 10;
    private static final int ADDRESSES_PER_CHUNK = 1 << CHUNK_SHIFT;

    private final List<long[]> chunks = new ArrayList<>();
    private int addressCount;

    void addAddress(long address) {
        int offset = addressCount++ % ADDRESSES_PER_CHUNK;
        if (offset == 0) {
            chunks.add(new long[ADDRESSES_PER_CHUNK]);
        }
        chunks.getLast()[offset] = address;
    }

    long getAddress(int index) {
        return chunks.get(index >>> CHUNK_SHIFT)[index % ADDRESSES_PER_CHUNK];
    }

    int getAddressCount() {
        return addressCount;
    }
}
