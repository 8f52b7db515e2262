package io.blipdb.sql.type.codec;

import io.blipdb.sql.error.SqlException;
import org.jspecify.annotations.Nullable;

/** Builds a key whose unsigned byte order is the SQL order of its parts, NULL first. Every part is self-delimiting. */
@SuppressWarnings("DoNotCallSuggester")
public final class KeyWriter {
    /** Appends four big-endian bytes, such as a keyspace id. */
    public KeyWriter writeInt(int value) {
        throw SqlException.unsupported("key");
    }

    /** Appends the already encoded bytes {@code [from, to)} of {@code source}. */
    public KeyWriter writeBytes(byte[] source, int from, int to) {
        throw SqlException.unsupported("key");
    }

    /** Appends {@code value}, which must be a stored value of the part's type. */
    public KeyWriter writeValue(KeyPart part, @Nullable Object value) {
        throw SqlException.unsupported("key");
    }

    public byte[] toByteArray() {
        throw SqlException.unsupported("key");
    }
}
