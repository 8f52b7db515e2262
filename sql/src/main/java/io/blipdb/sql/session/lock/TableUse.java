package io.blipdb.sql.session.lock;

import io.blipdb.sql.catalog.QualifiedName;

/** A table of a statement. {@code exclusive} says whether the statement writes it or reads it FOR UPDATE. */
public record TableUse(QualifiedName table, boolean exclusive) {}
