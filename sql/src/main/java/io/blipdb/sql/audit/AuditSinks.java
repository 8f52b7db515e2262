package io.blipdb.sql.audit;

/** Where the {@link AuditLog} puts its records. */
@FunctionalInterface
public interface AuditSinks {
    /** Called once for each category. It must not wait for the disk. */
    LineSink createSink(AuditCategory category);
}
