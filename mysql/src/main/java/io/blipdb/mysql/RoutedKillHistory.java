package io.blipdb.mysql;

import com.google.common.primitives.Longs;
import io.blipdb.router.protocol.StateEntry;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;

/** The entry of a router's state that holds the request ids of a session's {@code QueryKillHistory}. */
final class RoutedKillHistory {
    /** Like every entry with a negative key, it is signed. */
    static final long KEY = -3;

    private RoutedKillHistory() {}

    static byte[] encodeRequestIds(List<Long> requestIds) {
        ByteBuffer target = ByteBuffer.allocate(requestIds.size() * Long.BYTES);
        requestIds.forEach(target::putLong);
        return target.array();
    }

    static List<Long> decodeRequestIds(ResumedSession resumed) {
        for (StateEntry entry : resumed.resumption().state()) {
            if (entry.key() == KEY) {
                LongBuffer source = ByteBuffer.wrap(SettingsSigner.removeSignature(entry.value()))
                        .asLongBuffer();
                long[] requestIds = new long[source.remaining()];
                source.get(requestIds);
                return Longs.asList(requestIds);
            }
        }
        return List.of();
    }
}
