/**
 * Turns queries into executable plans: {@code binder} resolves names and types, {@code optimizer} chooses operators.
 */
package io.blipdb.sql.planner;
