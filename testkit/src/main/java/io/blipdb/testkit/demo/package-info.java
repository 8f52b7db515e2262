/** The {@code demo} command: an on-sale on a local cluster, through blips. */
package io.blipdb.testkit.demo;
