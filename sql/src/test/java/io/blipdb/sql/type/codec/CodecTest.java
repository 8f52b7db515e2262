package io.blipdb.sql.type.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.ZeroDates;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class CodecTest {
    record Sample(SqlType type, Object first, Object second) {}

    @Provide
    Arbitrary<Sample> samples() {
        Arbitrary<Long> micros = Arbitraries.longs().between(0, 2_000_000_000_000_000L);
        return Arbitraries.oneOf(List.of(
                createSamples(SqlType.BIGINT, Arbitraries.longs()),
                createSamples(SqlType.BIGINT_UNSIGNED, Arbitraries.longs()),
                createSamples(SqlType.DOUBLE, Arbitraries.doubles()),
                createSamples(
                        SqlType.ofDecimal(12, 2),
                        Arbitraries.integers().map(unscaled -> BigDecimal.valueOf(unscaled, 2))),
                createSamples(
                        SqlType.ofDecimal(65, 6),
                        Arbitraries.longs()
                                .map(unscaled -> BigDecimal.valueOf(unscaled, 2).pow(3))),
                createSamples(
                        SqlType.TEXT, Arbitraries.strings().withChars("aB é\0").ofMaxLength(300)),
                createSamples(
                        SqlType.ofVarchar(4, Collation.UTF8MB4_0900_AS_CS),
                        Arbitraries.strings().withChars("aAáb").ofMaxLength(4)),
                createSamples(
                        SqlType.LONGBLOB,
                        Arbitraries.bytes()
                                .between((byte) -2, (byte) 3)
                                .array(byte[].class)
                                .ofMaxSize(4)),
                createSamples(
                        SqlType.ofEnum(List.of("sold", "free"), Collation.DEFAULT), Arbitraries.of("", "sold", "free")),
                createSamples(SqlType.ofSet(List.of("z", "a"), Collation.DEFAULT), Arbitraries.of("", "z", "a", "z,a")),
                createSamples(
                        SqlType.DATE,
                        Arbitraries.of(
                                ZeroDates.DATE,
                                LocalDate.of(1, 1, 1),
                                LocalDate.of(2024, 2, 29),
                                LocalDate.of(9999, 12, 31))),
                createSamples(SqlType.TIME, Arbitraries.integers().map(Temporals::toTime)),
                createSamples(SqlType.ofTimestamp(6), micros.map(Temporals::toInstant)),
                createSamples(
                        SqlType.ofDateTime(6),
                        micros.map(value -> Temporals.toDateTime(Temporals.toInstant(value), ZoneOffset.UTC)))));
    }

    @Property(tries = 20_000)
    void keyOrderIsValueOrderWhateverFollows(
            @ForAll("samples") Sample sample, @ForAll boolean descending, @ForAll int suffix) {
        KeyPart part = new KeyPart(sample.type(), descending, 0);
        byte[] first = new KeyWriter()
                .writeValue(part, sample.first())
                .writeInt(suffix)
                .toByteArray();
        byte[] second = new KeyWriter()
                .writeValue(part, sample.second())
                .writeInt(~suffix)
                .toByteArray();
        int valueOrder = Values.getComparator(sample.type()).compare(sample.first(), sample.second());
        int expected =
                valueOrder == 0 ? Integer.compareUnsigned(suffix, ~suffix) : descending ? -valueOrder : valueOrder;
        assertThat(Integer.signum(Arrays.compareUnsigned(first, second))).isEqualTo(Integer.signum(expected));
    }

    @Property(tries = 10_000)
    void keyPartsCanBeSkippedAndDecoded(@ForAll("samples") Sample sample, @ForAll boolean descending) {
        KeyPart part = new KeyPart(sample.type(), descending, 0);
        byte[] key = new KeyWriter()
                .writeValue(part, sample.first())
                .writeValue(part, sample.second())
                .toByteArray();
        KeyReader reader = new KeyReader(key, 0);
        reader.skipValue(part);
        if (part.isDecodable()) {
            assertThat(reader.readValue(part)).isEqualTo(sample.second());
        } else {
            reader.skipValue(part);
        }
        assertThat(reader.getOffset()).isEqualTo(key.length);
    }

    @Property(tries = 10_000)
    void readerSkipsUnknownSlotsAndFillsAddedOnes(@ForAll("samples") Sample dropped, @ForAll("samples") Sample kept) {
        RowCodec writer =
                new RowCodec(List.of(new RowField(0, dropped.type(), 0, null), new RowField(2, kept.type(), 1, null)));
        RowCodec reader = new RowCodec(
                List.of(new RowField(3, SqlType.INT, 0, 7L), new RowField(2, kept.type(), 1, kept.second())));
        Object[] row = new Object[3];
        reader.decodeRow(writer.encodeRow(new Object[] {dropped.first(), kept.first()}, 0), row, 1);
        assertThat(row).containsExactly(null, 7L, kept.first());
    }

    @Test
    void storedFormatsNeverChange() {
        Object[] row = {5L, -300L, null, new BigDecimal("12.50"), new byte[] {0, 2}, LocalDate.of(2024, 2, 29)};
        KeyWriter key = new KeyWriter();
        List<RowField> fields = new ArrayList<>();
        for (int i = 0; i < row.length; i++) {
            SqlType type = Values.inferType(row[i], Collation.DEFAULT);
            key.writeValue(createAscendingPart(type), row[i]);
            fields.add(new RowField(i, type, i, null));
        }
        assertThat(HexFormat.of().formatHex(key.toByteArray()))
                .isEqualTo("8105" + "7dfed4" + "01" + "8204e2" + "0201010200" + "830fd05d");
        assertThat(HexFormat.of().formatHex(new RowCodec(fields).encodeRow(row, 0)))
                .isEqualTo("c6" + "02fed4" + "c0" + "0204e2" + "020002" + "030fd05d");
    }

    private static <T> Arbitrary<Sample> createSamples(SqlType type, Arbitrary<T> values) {
        return Combinators.combine(values.injectNull(0.1), values.injectNull(0.1))
                .as((first, second) -> new Sample(type, first, second));
    }

    private static KeyPart createAscendingPart(SqlType type) {
        return new KeyPart(type, false, 0);
    }
}
