/** The total order: sequencer election, submission, replication, commit, delivery and the read barrier. */
package io.blipdb.group.order;
