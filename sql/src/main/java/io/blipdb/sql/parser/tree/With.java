package io.blipdb.sql.parser.tree;

import java.util.List;

/** A WITH clause. */
public record With(boolean recursive, List<CommonTable> tables) {
    /** {@code columnNames} is empty if the query names the columns. */
    public record CommonTable(String name, List<String> columnNames, Query query) {}
}
