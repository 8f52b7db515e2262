/** Copies the committed log to a directory, and reads it back for a point-in-time recovery. */
package io.blipdb.server.archive;
