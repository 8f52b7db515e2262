package io.blipdb.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower skips an interrupted ALTER TABLE unless its table's records hash as they did in the release that began it. */
class ReleasedRecordTest {
    @ParameterizedTest
    @ValueSource(strings = {"", ",\"formerKeyspaceIds\":[66,64]"})
    void indexKeepsItsEncoding(String lastField) {
        String record = "\1{\"name\":\"PRIMARY\",\"keyspaceId\":68,\"unique\":true,\"parts\":[{\"columnPosition\":0,"
                + "\"prefixLength\":0,\"descending\":false}],\"visible\":true,\"implicit\":false,\"comment\":\"\"%s}"
                        .formatted(lastField);

        Index index = CatalogCodec.decodeRecord(record.getBytes(UTF_8), Index.class);

        assertThat(CatalogCodec.encodeRecord(index)).asString(UTF_8).isEqualTo(record);
    }
}
