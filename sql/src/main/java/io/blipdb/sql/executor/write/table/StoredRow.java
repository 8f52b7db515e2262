package io.blipdb.sql.executor.write.table;

import org.jspecify.annotations.Nullable;

/** An existing row: its primary key and the values of all its columns. */
public record StoredRow(byte[] key, @Nullable Object[] values) {}
