package io.blipdb.sql.catalog;

/** The case-sensitive name of a table or view. */
public record QualifiedName(String database, String name) {
    @Override
    public String toString() {
        return database + "." + name;
    }
}
