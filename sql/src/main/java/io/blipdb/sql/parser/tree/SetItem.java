package io.blipdb.sql.parser.tree;

import org.jspecify.annotations.Nullable;

/** One assignment of a SET statement. */
public sealed interface SetItem {
    record SetUserVariable(String name, ExpressionNode value) implements SetItem {}

    /** A null {@code value} is DEFAULT. A bare word, such as ON or utf8mb4, is a STRING literal. */
    record SetSystemVariable(
            VariableScope scope, String name, @Nullable ExpressionNode value) implements SetItem {}

    /** A null {@code characterSet} is DEFAULT. */
    record SetNames(@Nullable String characterSet, @Nullable String collation) implements SetItem {}

    /** A null {@code characterSet} is DEFAULT. */
    record SetCharacterSet(@Nullable String characterSet) implements SetItem {}
}
