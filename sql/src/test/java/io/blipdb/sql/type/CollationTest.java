package io.blipdb.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CollationTest {
    @Provide
    Arbitrary<String> texts() {
        return Arbitraries.strings()
                .withChars("aAbBsS zZ_-^`09\t\0\1éÉäßøяЯй日本\u00A0\u0301’가ｱ")
                .ofMaxLength(4);
    }

    @Property(tries = 20_000)
    void sortKeysOrderAsComparisonDoes(
            @ForAll Collation collation, @ForAll("texts") String left, @ForAll("texts") String right) {
        int keyOrder = Arrays.compareUnsigned(collation.createSortKey(left), collation.createSortKey(right));
        assertThat(Integer.signum(keyOrder)).isEqualTo(Integer.signum(collation.compare(left, right)));
    }

    @Property(tries = 20_000)
    void leadingSortKeyEqualsTheStartOfTheSortKey(
            @ForAll Collation collation,
            @ForAll("texts") String text,
            @ForAll @IntRange(min = 1, max = 4) int byteCount) {
        assertThat(Arrays.copyOf(collation.createLeadingSortKey("l" + text, byteCount), byteCount))
                .isEqualTo(Arrays.copyOf(collation.createSortKey("l" + text), byteCount));
    }

    @Property(tries = 20_000)
    void keyOfAStringStartsWithTheKeyPrefixOfItsPrefix(
            @ForAll Collation collation, @ForAll("texts") String prefix, @ForAll("texts") String suffix) {
        assertThat(HexFormat.of().formatHex(collation.createSortKey(prefix + suffix)))
                .startsWith(HexFormat.of().formatHex(collation.createSortKeyPrefix(prefix)));
    }

    @ParameterizedTest
    @CsvSource({
        "UTF8MB4_0900_AI_CI, Éa, eA, true",
        "UTF8MB4_0900_AI_CI, ß, ss, true",
        "UTF8MB4_0900_AI_CI, a, 'a ', false",
        "UTF8MB4_0900_AI_CI, O’Brien, O'Brien, false",
        "UTF8MB4_0900_AS_CI, É, é, true",
        "UTF8MB4_0900_AS_CI, e, é, false",
        "UTF8MB4_0900_AS_CS, a, A, false",
        "UTF8MB4_GENERAL_CI, ß, s, true",
        "UTF8MB4_GENERAL_CI, a, 'Á ', true",
        "UTF8MB4_BIN, a, 'a ', true",
        "LATIN1_SWEDISH_CI, ü, Y, true",
        "LATIN1_SWEDISH_CI, ä, a, false"
    })
    void equalityFollowsTheCollation(Collation collation, String left, String right, boolean expected) {
        assertThat(collation.compare(left, right) == 0).isEqualTo(expected);
    }

    /** A failure means that existing indexes would be misread. Only a new collation may change the hash. */
    @Test
    void storedSortKeysNeverChange() {
        assertThat(hashSortKeys(Collation.SUPPORTED)).isEqualTo("327cfa0aa233e55daf7ca167fdb31492");
    }

    private static String hashSortKeys(List<Collation> collations) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (Collation collation : collations) {
            for (int codePoint = 0; codePoint < 0x2_0000; codePoint++) {
                hasher.putBytes(collation.createSortKey(Character.toString(codePoint)));
            }
        }
        return hasher.hash().toString();
    }
}
