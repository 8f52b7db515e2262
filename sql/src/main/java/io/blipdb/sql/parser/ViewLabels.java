package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Derives the names of a view's columns from the labels of its query. */
public final class ViewLabels {
    /** The prefix for an invalid label, and in MySQL also for a repeated one. */
    public static final String NAME_PREFIX = "Name_exp_";

    public static final String MARIADB_REPETITION_PREFIX = "My_exp_";

    private ViewLabels() {}

    /**
     * Replaces each invalid label. Of two equal labels, it renames the later one whose index {@code isGenerated}
     * accepts, with {@code repetitionPrefix}.
     */
    public static List<String> deriveNames(List<String> labels, IntPredicate isGenerated, String repetitionPrefix) {
        List<String> names = new ArrayList<>();
        labels.forEach(label -> names.add(SqlText.isValidName(label) ? label : NAME_PREFIX + (names.size() + 1)));
        for (int later = 1; later < names.size(); later++) {
            for (int earlier = 0; earlier < later; earlier++) {
                int index = isGenerated.test(later) ? later : earlier;
                if (names.get(earlier).equalsIgnoreCase(names.get(later)) && isGenerated.test(index)) {
                    names.set(index, generateName(repetitionPrefix, labels.get(index), names.subList(0, later + 1)));
                }
            }
        }
        return names;
    }

    /** Returns the indexes at which {@code names}, a result of {@link #deriveNames}, replace valid {@code labels}. */
    public static IntStream findRepeatedIndexes(List<String> labels, List<String> names) {
        return IntStream.range(0, labels.size())
                .filter(index -> SqlText.isValidName(labels.get(index))
                        && !labels.get(index).equals(names.get(index)));
    }

    private static String generateName(String prefix, String label, List<String> usedNames) {
        for (int attempt = 0; ; attempt++) {
            String name = Ascii.truncate(
                            prefix + (attempt == 0 ? "" : attempt + "_") + label, SqlText.MAX_NAME_LENGTH, "")
                    .stripTrailing();
            if (usedNames.stream().noneMatch(name::equalsIgnoreCase)) {
                return name;
            }
        }
    }
}
