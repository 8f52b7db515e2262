package io.blipdb.sql.type.codec;

import io.blipdb.sql.error.SqlException;
import org.jspecify.annotations.Nullable;

/** Reads the parts of a key that {@link KeyWriter} built. */
@SuppressWarnings("DoNotCallSuggester")
public final class KeyReader {
    public KeyReader(byte[] key, int offset) {}

    /** Reads the next part, which must be {@linkplain KeyPart#isDecodable() decodable}. */
    public @Nullable Object readValue(KeyPart part) {
        throw SqlException.unsupported("key");
    }

    public void skipValue(KeyPart part) {
        throw SqlException.unsupported("key");
    }

    public int getOffset() {
        throw SqlException.unsupported("key");
    }
}
