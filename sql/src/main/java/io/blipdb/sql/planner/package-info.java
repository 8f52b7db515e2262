/**
 * Turns statements into executable plans: {@code query} and {@code write} resolve names and types,
 * {@code optimizer} chooses operators.
 */
package io.blipdb.sql.planner;
