package io.blipdb.sql.session.plan;

import io.blipdb.replication.WouldBlockException;

/**
 * A statement has to be planned on a worker, and has no earlier plan. Only such planning needs admission: each cached plan is
 * replaced by one statement at a time, which may hold row locks.
 */
public final class UnknownPlanException extends WouldBlockException {
    private static final long serialVersionUID = 1;
}
