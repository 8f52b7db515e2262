package io.blipdb.sql.type;

import static com.google.common.collect.ImmutableList.toImmutableList;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The supported collations, with MySQL's names and ids. */
@SuppressWarnings("ImmutableEnumChecker") // Every StringOrder is immutable.
public enum Collation {
    LATIN1_SWEDISH_CI(8, CharacterSet.LATIN1, CharacterOrder.SWEDISH),
    ASCII_GENERAL_CI(11, CharacterSet.ASCII, CharacterOrder.ASCII_GENERAL),
    UTF8MB3_GENERAL_CI(33, CharacterSet.UTF8MB3, WeightOrder.GENERAL),
    UTF8MB4_GENERAL_CI(45, CharacterSet.UTF8MB4, WeightOrder.GENERAL),
    UTF8MB4_BIN(46, CharacterSet.UTF8MB4, CharacterOrder.CODE_POINT),
    LATIN1_BIN(47, CharacterSet.LATIN1, CharacterOrder.LATIN1_BYTE),
    LATIN1_GENERAL_CI(48, CharacterSet.LATIN1, CharacterOrder.LATIN1_GENERAL),
    LATIN1_GENERAL_CS(49, CharacterSet.LATIN1, CharacterOrder.LATIN1_GENERAL_CASED),
    BINARY(63, CharacterSet.BINARY, CharacterOrder.CODE_POINT),
    ASCII_BIN(65, CharacterSet.ASCII, CharacterOrder.CODE_POINT),
    UTF8MB3_BIN(83, CharacterSet.UTF8MB3, CharacterOrder.CODE_POINT),
    UTF8MB3_UNICODE_CI(192, CharacterSet.UTF8MB3, WeightOrder.UNICODE_4),
    UTF8MB3_SWEDISH_CI(200, CharacterSet.UTF8MB3, WeightOrder.SWEDISH),
    UTF8MB3_GERMAN2_CI(212, CharacterSet.UTF8MB3, WeightOrder.GERMAN),
    UTF8MB3_UNICODE_520_CI(214, CharacterSet.UTF8MB3, WeightOrder.UNICODE_5),
    UTF8MB4_UNICODE_CI(224, CharacterSet.UTF8MB4, WeightOrder.UNICODE_4),
    UTF8MB4_SWEDISH_CI(232, CharacterSet.UTF8MB4, WeightOrder.SWEDISH),
    UTF8MB4_ESPERANTO_CI(241, CharacterSet.UTF8MB4, WeightOrder.ESPERANTO),
    UTF8MB4_GERMAN2_CI(244, CharacterSet.UTF8MB4, WeightOrder.GERMAN),
    UTF8MB4_UNICODE_520_CI(246, CharacterSet.UTF8MB4, WeightOrder.UNICODE_5),
    UTF8MB4_0900_AI_CI(255, CharacterSet.UTF8MB4, WeightOrder.PRIMARY),
    UTF8MB4_0900_AS_CS(278, CharacterSet.UTF8MB4, WeightOrder.TERTIARY),
    UTF8MB4_0900_AS_CI(305, CharacterSet.UTF8MB4, WeightOrder.SECONDARY),
    UTF8MB4_0900_BIN(309, CharacterSet.UTF8MB4, CharacterOrder.CODE_POINT),
    UTF8MB3_UCA1400_AI_CI(2048, CharacterSet.UTF8MB3, WeightOrder.UNICODE_14),
    UTF8MB4_UCA1400_AI_CI(2304, CharacterSet.UTF8MB4, WeightOrder.UNICODE_14),
    /** Of an ENUM or SET with CHARACTER SET binary, whose members are held as text. */
    BINARY_MEMBERS(Collation.FIRST_TYPE_ID, CharacterSet.UTF8MB4, CharacterOrder.CODE_POINT),
    UUID(Collation.FIRST_TYPE_ID + 1, CharacterSet.ASCII, BinaryFormat.UUID_VALUE),
    INET4(Collation.FIRST_TYPE_ID + 2, CharacterSet.ASCII, BinaryFormat.INET4),
    INET6(Collation.FIRST_TYPE_ID + 3, CharacterSet.ASCII, BinaryFormat.INET6),
    /** Of {@code CHAR(... USING ucs2)}, utf16 and utf32. Such a value serves as text, but its bytes are refused. */
    WIDE_GENERAL_CI(UTF8MB4_GENERAL_CI, WeightOrder.GENERAL);

    public static final Collation DEFAULT = UTF8MB4_0900_AI_CI;

    /** The collations from this id on belong to a data type, and SQL cannot name them. */
    private static final int FIRST_TYPE_ID = 0x1_0000;

    /** The collations that SQL can name. */
    public static final ImmutableList<Collation> SUPPORTED = Arrays.stream(values())
            .filter(collation -> collation.namedCollation == null && !collation.belongsToType())
            .collect(toImmutableList());

    private final int id;
    private final CharacterSet characterSet;
    private final StringOrder order;

    /** {@link #order} without padding, under which a space differs from an ignorable character. */
    private final StringOrder characterOrder;

    private final boolean padSpace;
    private final boolean caseInsensitive;

    /** The collation whose name and id this one has, or null if they are its own. */
    private final @Nullable Collation namedCollation;

    Collation(int id, CharacterSet characterSet, StringOrder order) {
        this(id, characterSet, order, null);
    }

    Collation(Collation namedCollation, StringOrder order) {
        this(namedCollation.id, namedCollation.characterSet, order, namedCollation);
    }

    Collation(int id, CharacterSet characterSet, StringOrder order, @Nullable Collation namedCollation) {
        this.id = id;
        this.namedCollation = namedCollation;
        this.caseInsensitive = name().contains("_CI") || order instanceof BinaryFormat;
        this.characterSet = characterSet;
        this.padSpace = characterSet != CharacterSet.BINARY && !name().contains("_0900_") && id < FIRST_TYPE_ID;
        this.characterOrder = order;
        this.order = padSpace ? new SpacePadding(order) : order;
    }

    /** Returns the collation called {@code name}, or throws error 1273. */
    public static Collation forName(String name) {
        String canonicalName = Ascii.toUpperCase(name).replace("UTF8_", "UTF8MB3_");
        for (Collation collation : SUPPORTED) {
            if (collation.name().equals(canonicalName)) {
                return collation;
            }
        }
        throw new SqlException(ErrorCode.UNKNOWN_COLLATION, name);
    }

    @JsonCreator
    static Collation forStoredName(String name) {
        return valueOf(name);
    }

    public static Optional<Collation> findById(int id) {
        return SUPPORTED.stream().filter(collation -> collation.id == id).findFirst();
    }

    public int getId() {
        return id;
    }

    public String getName() {
        return this == BINARY_MEMBERS ? BINARY.getName() : Ascii.toLowerCase(getStoredName());
    }

    @com.fasterxml.jackson.annotation.JsonValue
    String getStoredName() {
        return getNamedCollation().name();
    }

    /** Returns the collation whose name and id this one has. */
    public Collation getNamedCollation() {
        return namedCollation == null ? this : namedCollation;
    }

    /** Returns whether a data type implies this collation. It then prevails over any other but the binary one. */
    public boolean belongsToType() {
        return id >= FIRST_TYPE_ID;
    }

    /** Returns null unless this is the collation of UUID, INET4 or INET6. */
    public @Nullable BinaryFormat findBinaryFormat() {
        return characterOrder instanceof BinaryFormat format ? format : null;
    }

    public CharacterSet getCharacterSet() {
        return characterSet;
    }

    /** Returns whether trailing spaces are insignificant. */
    public boolean isPadSpace() {
        return padSpace;
    }

    public int compare(String left, String right) {
        return left.equals(right) ? 0 : order.compare(left, right);
    }

    /** Returns bytes whose unsigned order is that of {@link #compare}. They are stored in indexes. */
    public byte[] createSortKey(String text) {
        return order.createSortKey(text);
    }

    /** Returns {@link #createSortKey}, or a prefix of it of at least {@code minimumBytes}. */
    public byte[] createLeadingSortKey(String text, int minimumBytes) {
        return order.createLeadingSortKey(text, minimumBytes);
    }

    /** Returns bytes with which the sort key of every string that matches {@code LIKE 'prefix%'} starts. */
    public byte[] createSortKeyPrefix(String prefix) {
        return order.createSortKeyPrefix(prefix);
    }

    /** Returns whether two single characters are equal, which is how LIKE matches. */
    public boolean areCharactersEqual(int leftCodePoint, int rightCodePoint) {
        if (leftCodePoint == rightCodePoint) {
            return true;
        }
        if (characterOrder.matchesOnlyItself(leftCodePoint) || characterOrder.matchesOnlyItself(rightCodePoint)) {
            return false;
        }
        if ((leftCodePoint | rightCodePoint) <= Ascii.MAX && Math.min(leftCodePoint, rightCodePoint) >= ' ') {
            return caseInsensitive
                    && Ascii.toLowerCase((char) leftCodePoint) == Ascii.toLowerCase((char) rightCodePoint);
        }
        return characterOrder.compare(Character.toString(leftCodePoint), Character.toString(rightCodePoint)) == 0;
    }

    public boolean isCaseInsensitive() {
        return caseInsensitive;
    }
}
