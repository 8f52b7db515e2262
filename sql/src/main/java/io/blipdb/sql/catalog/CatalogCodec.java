package io.blipdb.sql.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.google.common.primitives.Bytes;
import tools.jackson.databind.json.JsonMapper;

/** Encodes a catalog record as a format version byte followed by the JSON of its components. */
public final class CatalogCodec {
    private static final byte FORMAT_VERSION = 1;

    /** Derived properties such as {@code isPrimary()} are not stored. */
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .changeDefaultVisibility(visibility -> visibility
                    .withFieldVisibility(JsonAutoDetect.Visibility.ANY)
                    .withGetterVisibility(JsonAutoDetect.Visibility.NONE)
                    .withIsGetterVisibility(JsonAutoDetect.Visibility.NONE))
            .build();

    private CatalogCodec() {}

    public static byte[] encodeRecord(Record value) {
        return Bytes.concat(new byte[] {FORMAT_VERSION}, MAPPER.writeValueAsBytes(value));
    }

    public static <T extends Record> T decodeRecord(byte[] encoded, Class<T> type) {
        checkState(
                encoded[0] == FORMAT_VERSION,
                "Catalog record has format version %s, but this release reads version %s",
                encoded[0],
                FORMAT_VERSION);
        return MAPPER.readValue(encoded, 1, encoded.length - 1, type);
    }
}
