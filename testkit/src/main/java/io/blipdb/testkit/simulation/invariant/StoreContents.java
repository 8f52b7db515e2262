package io.blipdb.testkit.simulation.invariant;

import io.blipdb.testkit.simulation.model.Row;
import java.util.Map;
import java.util.Set;

/** The contents of one node's store: rows by id, and the ids of the transactions that committed. */
public record StoreContents(Map<Integer, Row> rows, Set<Integer> transactionIds) {}
