package io.blipdb.sql.parser.tree;

import org.jspecify.annotations.Nullable;

/** The name of a table or view; a null {@code database} stands for the default database. */
public record TableName(@Nullable String database, String name) {}
