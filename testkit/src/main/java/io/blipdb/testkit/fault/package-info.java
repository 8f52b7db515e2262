/** Injects blips into a cluster of real processes under load. */
package io.blipdb.testkit.fault;
