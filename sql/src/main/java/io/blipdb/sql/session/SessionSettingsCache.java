package io.blipdb.sql.session;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.blipdb.sql.session.record.SessionSettings;
import java.nio.ByteBuffer;

/** Decodes equal settings once. The connections of a pool have them, and a failover resumes thousands at a time. */
final class SessionSettingsCache {
    private static final int MAX_ENCODED_BYTES = 4096;
    private static final int MAX_ENTRY_COUNT = 64;

    private static final Cache<ByteBuffer, SessionSettings> SETTINGS_BY_ENCODING = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_ENTRY_COUNT)
            .build();

    private SessionSettingsCache() {}

    /** The caller must not change {@code bytes} afterwards. */
    static SessionSettings decodeSettings(byte[] bytes) {
        return bytes.length > MAX_ENCODED_BYTES
                ? SessionSettings.decode(bytes)
                : SETTINGS_BY_ENCODING.get(ByteBuffer.wrap(bytes), _ -> SessionSettings.decode(bytes));
    }
}
