/**
 * Guarded deltas: an increment and its conditions, shipped in place of a row image and evaluated in the total order, so
 * that concurrent increments of one row commute.
 */
package io.blipdb.sql.executor.write.delta;
