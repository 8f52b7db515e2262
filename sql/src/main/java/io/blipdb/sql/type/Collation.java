package io.blipdb.sql.type;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.Arrays;
import java.util.Optional;

/** The supported collations, with MySQL's names and ids. */
@SuppressWarnings("ImmutableEnumChecker") // Every StringOrder is immutable.
public enum Collation {
    LATIN1_SWEDISH_CI(8, CharacterSet.LATIN1, CharacterOrder.SWEDISH),
    ASCII_GENERAL_CI(11, CharacterSet.ASCII, CharacterOrder.GENERAL),
    UTF8MB3_GENERAL_CI(33, CharacterSet.UTF8MB3, CharacterOrder.GENERAL),
    UTF8MB4_GENERAL_CI(45, CharacterSet.UTF8MB4, CharacterOrder.GENERAL),
    UTF8MB4_BIN(46, CharacterSet.UTF8MB4, CharacterOrder.CODE_POINT),
    LATIN1_BIN(47, CharacterSet.LATIN1, CharacterOrder.LATIN1_BYTE),
    LATIN1_GENERAL_CI(48, CharacterSet.LATIN1, CharacterOrder.LATIN1_GENERAL),
    LATIN1_GENERAL_CS(49, CharacterSet.LATIN1, CharacterOrder.LATIN1_GENERAL_CASED),
    BINARY(63, CharacterSet.BINARY, CharacterOrder.CODE_POINT),
    ASCII_BIN(65, CharacterSet.ASCII, CharacterOrder.CODE_POINT),
    UTF8MB3_BIN(83, CharacterSet.UTF8MB3, CharacterOrder.CODE_POINT),
    UTF8MB3_UNICODE_CI(192, CharacterSet.UTF8MB3, UnicodeOrder.VERSION_4_PRIMARY),
    UTF8MB3_UNICODE_520_CI(214, CharacterSet.UTF8MB3, UnicodeOrder.VERSION_5_PRIMARY),
    UTF8MB4_UNICODE_CI(224, CharacterSet.UTF8MB4, UnicodeOrder.VERSION_4_PRIMARY),
    UTF8MB4_UNICODE_520_CI(246, CharacterSet.UTF8MB4, UnicodeOrder.VERSION_5_PRIMARY),
    UTF8MB4_0900_AI_CI(255, CharacterSet.UTF8MB4, UnicodeOrder.PRIMARY),
    UTF8MB4_0900_AS_CS(278, CharacterSet.UTF8MB4, UnicodeOrder.TERTIARY),
    UTF8MB4_0900_AS_CI(305, CharacterSet.UTF8MB4, UnicodeOrder.SECONDARY),
    UTF8MB4_0900_BIN(309, CharacterSet.UTF8MB4, CharacterOrder.CODE_POINT);

    public static final Collation DEFAULT = UTF8MB4_0900_AI_CI;

    private final int id;
    private final CharacterSet characterSet;
    private final StringOrder order;
    private final boolean padSpace;
    private final boolean caseInsensitive;

    Collation(int id, CharacterSet characterSet, StringOrder order) {

        this.id = id;
        this.caseInsensitive = name().endsWith("_CI");
        this.characterSet = characterSet;
        this.padSpace = characterSet != CharacterSet.BINARY && !name().contains("_0900_");
        this.order = padSpace ? new SpacePadding(order) : order;
    }

    /** Returns the collation called {@code name}, or throws error 1273. */
    public static Collation forName(String name) {
        String canonicalName = Ascii.toUpperCase(name).replace("UTF8_", "UTF8MB3_");
        for (Collation collation : values()) {
            if (collation.name().equals(canonicalName)) {
                return collation;
            }
        }
        throw new SqlException(ErrorCode.UNKNOWN_COLLATION, name);
    }

    public static Optional<Collation> findById(int id) {
        return Arrays.stream(values()).filter(collation -> collation.id == id).findFirst();
    }

    public int getId() {
        return id;
    }

    public String getName() {
        return Ascii.toLowerCase(name());
    }

    public CharacterSet getCharacterSet() {
        return characterSet;
    }

    /** Returns whether trailing spaces are insignificant. */
    public boolean isPadSpace() {
        return padSpace;
    }

    public int compare(String left, String right) {
        return left.equals(right) ? 0 : order.compare(foldSupplementary(left), foldSupplementary(right));
    }

    /** Returns bytes whose unsigned order is that of {@link #compare}. They are stored in indexes. */
    public byte[] createSortKey(String text) {
        return order.createSortKey(foldSupplementary(text));
    }

    /** Returns {@link #createSortKey}, or a prefix of it of at least {@code minimumBytes}. */
    public byte[] createLeadingSortKey(String text, int minimumBytes) {
        return order.createLeadingSortKey(foldSupplementary(text), minimumBytes);
    }

    /** Returns bytes with which the sort key of every string that matches {@code LIKE 'prefix%'} starts. */
    public byte[] createSortKeyPrefix(String prefix) {
        return order.createSortKeyPrefix(foldSupplementary(prefix));
    }

    /** Returns whether two single characters are equal, which is how LIKE and LOCATE match. */
    public boolean areCharactersEqual(int leftCodePoint, int rightCodePoint) {
        if (leftCodePoint == rightCodePoint) {
            return true;
        }
        if ((leftCodePoint | rightCodePoint) <= Ascii.MAX) {
            return caseInsensitive
                    && Ascii.toLowerCase((char) leftCodePoint) == Ascii.toLowerCase((char) rightCodePoint);
        }
        return compare(Character.toString(leftCodePoint), Character.toString(rightCodePoint)) == 0;
    }

    public boolean isCaseInsensitive() {
        return caseInsensitive;
    }

    /** {@code utf8mb4_unicode_ci} predates the characters above U+FFFF and treats them all as equal. */
    private String foldSupplementary(String text) {
        return this == UTF8MB4_UNICODE_CI && Values.countCharacters(text) < text.length()
                ? text.replaceAll("[^\\x00-\\uFFFF]", "\uFFFD")
                : text;
    }
}
