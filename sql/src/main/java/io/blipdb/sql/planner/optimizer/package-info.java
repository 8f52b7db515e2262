/** The logical form of a bound query, and the cost-based choice of indexes, join order and operators for it. */
package io.blipdb.sql.planner.optimizer;
