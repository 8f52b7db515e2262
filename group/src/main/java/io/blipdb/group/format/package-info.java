/** Immutable values of the protocol and their encodings in the log and on the wire. */
package io.blipdb.group.format;
