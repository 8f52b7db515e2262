/** The faults of a random simulation, and their schedule. */
package io.blipdb.testkit.simulation.fault;
