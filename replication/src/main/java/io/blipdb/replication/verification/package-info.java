/** Comparisons between replicas: continuously of their verdicts, and on request of all their data. */
package io.blipdb.replication.verification;
