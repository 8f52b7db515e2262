package io.blipdb.binlog.follower;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CheckConstraint;
import org.junit.jupiter.api.Test;

class ImpliedActionsTest {
    @Test
    void checkOfAnEarlierReleaseBelongsToItsColumnOnlyIfItValidatesJson() {
        assertThat(ImpliedActions.isUnnamedOnSource(decodeLegacyCheck("(price > 0)")))
                .isFalse();
        assertThat(ImpliedActions.isUnnamedOnSource(decodeLegacyCheck("(json_valid(`details`))")))
                .isTrue();
    }

    @Test
    void unnamedCheckStaysUnnamedInTheCatalog() {
        byte[] encoded = CatalogCodec.encodeRecord(new CheckConstraint("sale_chk_1", "(price > 0)", true, null, false));

        assertThat(ImpliedActions.isUnnamedOnSource(CatalogCodec.decodeRecord(encoded, CheckConstraint.class)))
                .isTrue();
    }

    @Test
    void ownerOfACheckOfAnEarlierReleaseIsUnknownUnlessItValidatesJson() {
        assertThat(ImpliedActions.hasUnknownOwner(decodeLegacyCheck("(price > 0)")))
                .isTrue();
        assertThat(ImpliedActions.hasUnknownOwner(decodeLegacyCheck("(json_valid(`details`))")))
                .isFalse();
    }

    /** Decodes a record of release 0.2.0, which has no {@code explicitlyNamed}. */
    private static CheckConstraint decodeLegacyCheck(String expression) {
        String encoded = """
                \1{"name":"sale_chk_1","expression":"%s","enforced":true,"partitionScheme":null}""".formatted(expression);
        return CatalogCodec.decodeRecord(encoded.getBytes(UTF_8), CheckConstraint.class);
    }
}
