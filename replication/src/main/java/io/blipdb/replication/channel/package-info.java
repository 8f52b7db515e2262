/** The replicated state that lets a router learn the outcome of a commit on a node that it can no longer reach. */
package io.blipdb.replication.channel;
