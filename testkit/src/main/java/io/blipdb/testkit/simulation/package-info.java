/** A deterministic simulator that runs the production group, log, routing and replication code under faults. */
package io.blipdb.testkit.simulation;
