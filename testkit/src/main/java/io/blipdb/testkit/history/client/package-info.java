/** Clients that record their operations. */
package io.blipdb.testkit.history.client;
