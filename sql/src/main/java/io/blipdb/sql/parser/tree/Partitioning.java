package io.blipdb.sql.parser.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values that a list of partition definitions admits. Expressions are stored SQL text.
 *
 * @param key the expression or the columns of PARTITION BY; null if the definitions extend existing ones
 * @param values the elements of each VALUES IN tuple, or of the last VALUES LESS THAN; empty for HASH and KEY
 */
public record Partitioning(@Nullable List<String> key, boolean isList, boolean reorganizes, List<List<String>> values) {
    public static final String MAXVALUE = "MAXVALUE";
}
