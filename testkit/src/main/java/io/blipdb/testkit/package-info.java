/** Simulator, fault injection, history checker and system tests. */
package io.blipdb.testkit;
