package io.blipdb.sql.catalog;

/** Why and when the last migration of a table to collation version 2 was cancelled. Any ALTER TABLE clears it. */
public record MigrationFailure(String message, long epochMillis) {}
