package io.blipdb.sql.type;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.StringJoiner;

/** The numbers of ENUM and SET values: the 1-based member index, or a bit per member. */
public final class Members {
    private static final Splitter COMMA_SPLITTER = Splitter.on(',');

    private Members() {}

    /** Returns the number of a stored {@code value}. The empty string of an invalid ENUM value is 0. */
    public static long toNumber(SqlType type, String value) {
        if (type.kind() == TypeKind.ENUM) {
            return type.members().indexOf(value) + 1L;
        }
        long bits = 0;
        for (String member : splitSet(value)) {
            bits |= 1L << type.members().indexOf(member);
        }
        return bits;
    }

    public static String fromNumber(SqlType type, long number) {
        if (type.kind() == TypeKind.ENUM) {
            return number == 0 ? "" : type.members().get((int) number - 1);
        }
        StringJoiner value = new StringJoiner(",");
        for (int i = 0; i < type.members().size(); i++) {
            if ((number & (1L << i)) != 0) {
                value.add(type.members().get(i));
            }
        }
        return value.toString();
    }

    /** Returns the index of the member that equals {@code text} under the type's collation, or -1. */
    public static int findIndex(SqlType type, String text) {
        int index = type.members().indexOf(text);
        for (int i = 0; index < 0 && i < type.members().size(); i++) {
            if (type.collation().compare(type.members().get(i), text) == 0) {
                index = i;
            }
        }
        return index;
    }

    /** Splits lazily, because a list of short members is many times the size of {@code value}. */
    public static Iterable<String> splitSet(String value) {
        return value.isEmpty() ? List.of() : COMMA_SPLITTER.split(value);
    }
}
