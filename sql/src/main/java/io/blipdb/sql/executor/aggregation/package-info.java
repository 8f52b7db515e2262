/** GROUP BY operators. The aggregate functions themselves are in {@code io.blipdb.sql.function.aggregate}. */
package io.blipdb.sql.executor.aggregation;
