/**
 * Checks the guarantees from outside: records what JDBC clients send and receive under faults, and checks that history.
 */
package io.blipdb.testkit.history;
