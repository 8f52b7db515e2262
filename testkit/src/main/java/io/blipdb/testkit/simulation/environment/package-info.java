/** Simulated time, threads, network and disks. All randomness comes from one seed. */
package io.blipdb.testkit.simulation.environment;
