package io.blipdb.sql.audit;

import com.google.common.base.CaseFormat;

/** Each category has its own files, disk budget and queue, so a flood of one displaces no record of another. */
public enum AuditCategory {
    FAILED_LOGINS,
    LOGINS,
    /** Statements that change the schema, the accounts or the cluster's settings. */
    CHANGES,
    /** The other statements of the audited users. */
    STATEMENTS;

    public String getFilePrefix() {
        return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
    }
}
