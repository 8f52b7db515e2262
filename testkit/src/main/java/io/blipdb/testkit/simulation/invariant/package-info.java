/** The properties that every simulation checks, one class each. */
package io.blipdb.testkit.simulation.invariant;
