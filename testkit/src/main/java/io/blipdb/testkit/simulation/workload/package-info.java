/** Client transactions on a few contended rows. */
package io.blipdb.testkit.simulation.workload;
