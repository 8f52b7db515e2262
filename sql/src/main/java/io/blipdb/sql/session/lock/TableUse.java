package io.blipdb.sql.session.lock;

import io.blipdb.sql.catalog.QualifiedName;

/**
 * A table of a statement.
 *
 * @param exclusive whether the statement writes it or reads it FOR UPDATE
 * @param isCascade whether the statement only reaches it through a foreign key
 */
public record TableUse(QualifiedName table, boolean exclusive, boolean isCascade) {
    public TableUse(QualifiedName table, boolean exclusive) {
        this(table, exclusive, false);
    }
}
