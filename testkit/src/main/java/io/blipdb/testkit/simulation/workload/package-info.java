/** Client transactions on a few contended registers. */
package io.blipdb.testkit.simulation.workload;
