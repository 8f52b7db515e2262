package io.blipdb.sql.catalog;

/** A condition, as SQL text, that must not be false for any row while it is {@code enforced}. */
public record CheckConstraint(String name, String expression, boolean enforced) {}
