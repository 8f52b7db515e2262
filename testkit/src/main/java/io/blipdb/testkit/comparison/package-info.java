/** Runs the same workloads on BlipDB, Galera and Group Replication. */
package io.blipdb.testkit.comparison;
