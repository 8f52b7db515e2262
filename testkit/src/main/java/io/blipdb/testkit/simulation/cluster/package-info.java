/** Assembles the production layers into simulated nodes, and reports what they do to the invariants. */
package io.blipdb.testkit.simulation.cluster;
