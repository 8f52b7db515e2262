/** The transactions that clients run, and the invariants that they maintain. */
package io.blipdb.testkit.history.workload;
