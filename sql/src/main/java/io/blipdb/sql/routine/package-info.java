/** Stored programs as the planner and the executor see them: compiled, typed, and with what they may touch. */
package io.blipdb.sql.routine;
