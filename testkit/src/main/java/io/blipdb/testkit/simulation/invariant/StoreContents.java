package io.blipdb.testkit.simulation.invariant;

import java.util.Map;
import java.util.Set;

/** The rows of one node's store: register values by index, and the ids of the transactions that committed. */
public record StoreContents(Map<Integer, Long> registers, Set<Integer> transactionIds) {}
