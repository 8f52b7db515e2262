/** Writesets and their certification: a pure function of the log, with no I/O, clock or thread. */
package io.blipdb.replication.certification;
