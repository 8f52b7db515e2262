package io.blipdb.sql.session.plan;

import io.blipdb.sql.account.Account;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.session.state.SessionState;

/**
 * The circumstances in which a session needs a plan.
 *
 * @param canBlock whether the current thread may read the disk for size estimates
 * @param nowNanos the {@link System#nanoTime} at which the statement started
 */
public record PlanRequest(Catalog catalog, SessionState state, Account account, boolean canBlock, long nowNanos) {}
