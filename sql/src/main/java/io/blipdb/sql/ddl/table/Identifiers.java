package io.blipdb.sql.ddl.table;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.error.StepCounter;
import io.blipdb.sql.parser.SqlText;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/** The rules for the names of schema objects. */
public final class Identifiers {
    private Identifiers() {}

    /** Throws {@code invalidNameError} if {@code name} is malformed, and error 1059 if it is too long. */
    public static void checkName(String name, ErrorCode invalidNameError) {
        if (!SqlText.isValidName(name)) {
            throw new SqlException(
                    name.length() > SqlText.MAX_NAME_LENGTH ? ErrorCode.TOO_LONG_IDENT : invalidNameError, name);
        }
    }

    /** Unlike other names, that of a foreign key or check may end with a space. */
    static void checkConstraintName(String name) {
        checkName(name.stripTrailing(), ErrorCode.WRONG_NAME_FOR_INDEX);
    }

    /** Throws {@code duplicateError} with the first name that repeats an earlier one in any letter case. */
    public static void checkDistinct(List<String> names, ErrorCode duplicateError) {
        Set<String> seenNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (String name : names) {
            if (!seenNames.add(name)) {
                throw new SqlException(duplicateError, name);
            }
        }
    }

    static boolean containsName(Collection<String> names, String name) {
        StepCounter.countSearch(names.size());
        return names.stream().anyMatch(name::equalsIgnoreCase);
    }

    /** Returns the index of the element whose name equals {@code name} in any letter case, or -1. */
    static <T> int findByName(List<T> elements, Function<T, String> getName, String name) {
        StepCounter.countSearch(elements.size());
        return Iterables.indexOf(elements, element -> getName.apply(element).equalsIgnoreCase(name));
    }

    /** Returns {@code prefix} followed by one more than the highest number that follows it in {@code existingNames}. */
    static String generateName(String prefix, Stream<String> existingNames) {
        long highestNumber = existingNames
                .filter(name -> {
                    StepCounter.countStep();
                    return name.startsWith(prefix);
                })
                .mapToLong(name -> requireNonNullElse(Ints.tryParse(name.substring(prefix.length())), 0))
                .max()
                .orElse(0);
        return prefix + (highestNumber + 1);
    }
}
