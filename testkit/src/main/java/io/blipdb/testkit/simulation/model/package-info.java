/** The rows and statements of the workload, with the result that each statement has when it runs alone. */
package io.blipdb.testkit.simulation.model;
