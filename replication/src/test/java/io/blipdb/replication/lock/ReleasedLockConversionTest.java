package io.blipdb.replication.lock;

import static io.blipdb.replication.certification.AccessKind.DELTA;
import static io.blipdb.replication.certification.AccessKind.EXCLUSIVE;
import static io.blipdb.replication.certification.AccessKind.REFERENCE;
import static io.blipdb.replication.certification.AccessKind.SHARED;
import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.replication.RowKey;
import io.blipdb.replication.certification.Access;
import io.blipdb.replication.upgrade.ConvertedHolder;
import io.blipdb.replication.upgrade.ConvertedHolder.GrantedLock;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The masks and keys are those of release 0.3.0. */
class ReleasedLockConversionTest {
    private static final byte[] KEY = parseHex("00000064 07");
    private static final byte[] START = parseHex("00000064");
    private static final byte[] END = parseHex("00000065");

    @Test
    void columnMasksBecomeModesFlagsAndResources() {
        Lock exclusive = Lock.ofKey(KEY, RowLockMode.EXCLUSIVE);

        assertConversion(Access.ofKey(EXCLUSIVE, KEY, -1), exclusive);
        assertConversion(Access.ofKey(EXCLUSIVE, KEY, 1), Lock.ofInsert(KEY));
        assertConversion(Access.ofKey(EXCLUSIVE, KEY, 0), exclusive.withFlag(LockFlag.PREEMPTIBLE));
        assertConversion(Access.ofKey(EXCLUSIVE, KEY, ~1), exclusive.withMode(RowLockMode.PARENT));
        assertConversion(Access.ofKey(REFERENCE, KEY, ~1), exclusive.withMode(RowLockMode.REFERENCE));
        assertConversion(Access.ofKey(DELTA, KEY, -1), exclusive.withMode(RowLockMode.INCREMENT));
        assertConversion(new Access(SHARED, START, END, -1), Lock.ofRange(START, END, RowLockMode.SHARED));
        assertConversion(new Access(SHARED, START, END, 0), Lock.ofTable(100, RowLockMode.SHARED));
        assertConversion(new Access(EXCLUSIVE, START, END, 0), Lock.ofTable(100, RowLockMode.PARENT));
    }

    @Test
    void reservationsBecomeEscrowsInTheOrderOfTheirArrivalAndMarkersDisappear() {
        var table = new LockTable(2, (_, _) -> {});

        ReleasedLockConversion.addHolders(
                table,
                List.of(
                        createHolder(1, 9, "0000000c 00000005 0000006407 0000000000000001 00000002 aa"),
                        createHolder(2, 8, "0000000c 00000005 0000006407 0000000000000002 00000003 bbcc"),
                        createHolder(3, 7, "0000000c 00000004 00000064"),
                        createHolder(4, 6, "0000000c 00000004 00000064 00")));

        assertThat(table.getRules().granted().getEscrows().streamReservations(KEY))
                .extracting(reservation -> reservation.lock().escrow())
                .containsExactly(
                        new Escrow(2, 3, new RowKey(parseHex("bbcc"))), new Escrow(1, 2, new RowKey(parseHex("aa"))));
        assertThat(table.getHolders()).filteredOn(LockHolder::hasLocks).hasSize(2);
    }

    private static void assertConversion(Access released, Lock expected) {
        assertThat(ReleasedLockConversion.convertLock(released)).isEqualTo(expected);
    }

    private static ConvertedHolder createHolder(long id, long arrivalNumber, String hexKey) {
        var lock = new GrantedLock(Access.ofKey(DELTA, parseHex(hexKey), -1), arrivalNumber);
        return new ConvertedHolder(id, 0, id, 0, true, false, 1, 1, List.of(lock));
    }

    private static byte[] parseHex(String hex) {
        return HexFormat.of().parseHex(hex.replace(" ", ""));
    }
}
