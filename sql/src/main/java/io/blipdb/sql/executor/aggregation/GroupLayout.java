package io.blipdb.sql.executor.aggregation;

import io.blipdb.sql.executor.FrameSlots;
import io.blipdb.sql.function.aggregate.Aggregate;
import java.util.List;

/**
 * What a group retains and produces.
 *
 * @param inputSlots saved from the first row of a group and restored with its results, so that later expressions read
 *     grouped and functionally dependent columns like any others
 * @param resultSlots the slot of each of {@code aggregates}
 */
public record GroupLayout(FrameSlots inputSlots, List<Aggregate> aggregates, int[] resultSlots) {}
