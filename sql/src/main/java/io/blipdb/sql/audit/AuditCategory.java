package io.blipdb.sql.audit;

import com.google.common.base.CaseFormat;

/** Each category has its own files, disk budget and queue, so a flood of one displaces no record of another. */
public enum AuditCategory {
    FAILED_LOGINS(4),
    LOGINS(4),
    /** Statements that change the schema, the accounts or the cluster's settings, with a global privilege. */
    CHANGES(8),
    /** Changes with a privilege on a database, an object or a role. */
    CHANGES_SCOPED(16),
    /** Changes without a privilege, which any account can send. They are denied, unless they concern only that account. */
    CHANGES_UNPRIVILEGED(16),
    /** The other statements of the audited users. */
    STATEMENTS(4);

    private final int budgetDivisor;

    AuditCategory(int budgetDivisor) {
        this.budgetDivisor = budgetDivisor;
    }

    public String getFilePrefix() {
        return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
    }

    /** Returns the share of this category in {@code retentionBytes}. */
    public long computeBudgetBytes(long retentionBytes) {
        return retentionBytes / budgetDivisor;
    }

    public boolean hasChanges() {
        return this == CHANGES || this == CHANGES_SCOPED || this == CHANGES_UNPRIVILEGED;
    }
}
