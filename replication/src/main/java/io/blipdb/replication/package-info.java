/** Certified key-value transactions. */
package io.blipdb.replication;
