package io.blipdb.sql.audit;

import java.nio.file.Path;

/** The audit log's files are in {@code directory}, and take at most {@code retentionBytes} together. */
public record AuditSettings(Path directory, long retentionBytes) {}
