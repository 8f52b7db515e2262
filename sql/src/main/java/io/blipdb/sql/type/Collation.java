package io.blipdb.sql.type;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.Arrays;
import java.util.Optional;

/** The supported collations, with MySQL's names and ids. */
public enum Collation {
    LATIN1_SWEDISH_CI(8, CharacterSet.LATIN1),
    ASCII_GENERAL_CI(11, CharacterSet.ASCII),
    UTF8MB3_GENERAL_CI(33, CharacterSet.UTF8MB3),
    UTF8MB4_GENERAL_CI(45, CharacterSet.UTF8MB4),
    UTF8MB4_BIN(46, CharacterSet.UTF8MB4),
    LATIN1_BIN(47, CharacterSet.LATIN1),
    BINARY(63, CharacterSet.BINARY),
    ASCII_BIN(65, CharacterSet.ASCII),
    UTF8MB3_BIN(83, CharacterSet.UTF8MB3),
    UTF8MB3_UNICODE_CI(192, CharacterSet.UTF8MB3),
    UTF8MB4_UNICODE_CI(224, CharacterSet.UTF8MB4),
    UTF8MB4_UNICODE_520_CI(246, CharacterSet.UTF8MB4),
    UTF8MB4_0900_AI_CI(255, CharacterSet.UTF8MB4),
    UTF8MB4_0900_AS_CS(278, CharacterSet.UTF8MB4),
    UTF8MB4_0900_AS_CI(305, CharacterSet.UTF8MB4),
    UTF8MB4_0900_BIN(309, CharacterSet.UTF8MB4);

    public static final Collation DEFAULT = UTF8MB4_0900_AI_CI;

    private final int id;
    private final CharacterSet characterSet;
    private final boolean padSpace;

    Collation(int id, CharacterSet characterSet) {
        this.id = id;
        this.characterSet = characterSet;
        this.padSpace = characterSet != CharacterSet.BINARY && !name().contains("_0900_");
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
}
