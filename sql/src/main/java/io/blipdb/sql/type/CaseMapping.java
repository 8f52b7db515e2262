package io.blipdb.sql.type;

/**
 * UPPER and LOWER of one character, as of the Unicode version of a collation. The JDK's own mapping changes with its
 * version, and so would the keys of an index on {@code LOWER(email)}.
 */
public final class CaseMapping {
    private static final CaseMapping UNICODE_3 = new CaseMapping("general");
    private static final CaseMapping UNICODE_5 = new CaseMapping("5.2.0");
    private static final CaseMapping UNICODE_9 = new CaseMapping("9.0.0");
    private static final CaseMapping UNICODE_14 = new CaseMapping("14.0.0");

    /** The weights are the UTF-16 units of the result. A character without weights does not change. */
    private final WeightTable upperCase;

    private final WeightTable lowerCase;

    private CaseMapping(String name) {
        upperCase = new WeightTable("upper-" + name);
        lowerCase = new WeightTable("lower-" + name);
    }

    public static int toUpperCase(int codePoint, Collation collation) {
        return mapCharacter(codePoint, collation, select(collation).upperCase);
    }

    public static int toLowerCase(int codePoint, Collation collation) {
        return mapCharacter(codePoint, collation, select(collation).lowerCase);
    }

    private static CaseMapping select(Collation collation) {
        return switch (collation) {
            case UTF8MB4_0900_AI_CI, UTF8MB4_0900_AS_CI, UTF8MB4_0900_AS_CS, UTF8MB4_0900_BIN -> UNICODE_9;
            case UTF8MB3_UNICODE_520_CI, UTF8MB4_UNICODE_520_CI -> UNICODE_5;
            case UTF8MB3_UCA1400_AI_CI, UTF8MB4_UCA1400_AI_CI -> UNICODE_14;
            default -> UNICODE_3;
        };
    }

    private static int mapCharacter(int codePoint, Collation collation, WeightTable table) {
        WeightTable.Scanner units = table.scanWeights(Character.toString(codePoint), 0);
        int first = units.nextWeight();
        if (first == WeightTable.Scanner.END
                || collation == Collation.BINARY
                || collation == Collation.BINARY_MEMBERS) {
            return codePoint;
        }
        if (!collation.getCharacterSet().isUnicode()) {
            // latin1 maps only between the letters that it shares with ISO 8859-1.
            return Math.max(codePoint, first) <= 0xFF ? first : codePoint;
        }
        return Character.isHighSurrogate((char) first)
                ? Character.toCodePoint((char) first, (char) units.nextWeight())
                : first;
    }
}
