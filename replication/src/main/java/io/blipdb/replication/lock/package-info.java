/**
 * Advisory row locks, within a node and at the sequencer. They turn conflicts into waits. Safety comes from
 * certification alone, so any lock may be dropped at any time.
 */
package io.blipdb.replication.lock;
