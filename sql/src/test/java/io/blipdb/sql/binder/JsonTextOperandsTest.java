package io.blipdb.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.catalog.CheckConstraint;
import org.junit.jupiter.api.Test;

class JsonTextOperandsTest {
    @Test
    void checkOfAnEarlierReleaseKeepsItsMeaning() {
        var current = new CheckConstraint("sale_chk_1", "json_valid(`details`)", true, null, false);
        var earlier = new CheckConstraint(current.name(), current.expression(), true, null, null, null);

        assertThat(JsonTextOperands.isCheckOfJsonType(current)).isTrue();
        assertThat(JsonTextOperands.isCheckOfJsonType(earlier)).isFalse();
    }
}
