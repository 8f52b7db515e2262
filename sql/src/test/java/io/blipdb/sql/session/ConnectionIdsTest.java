package io.blipdb.sql.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionIdsTest {
    @Test
    void wrappedCounterSkipsZeroAndTheIdsInUseOnAnyNode() {
        ConnectionIds ids = new ConnectionIds(0, -1);
        ids.reserveId(2);

        assertThat(ids.allocateId(id -> id == 1)).isEqualTo(3);
    }

    @Test
    void lastIdOfTheLastMemberIsAPositiveInt() {
        long id = new ConnectionIds(63, -2).allocateId(_ -> false);

        assertThat(id).isEqualTo(Integer.MAX_VALUE);
        assertThat(ConnectionIds.getOriginMemberId(id)).isEqualTo(63);
    }
}
