/** The language of stored programs. It treats SQL statements and values as opaque, and does no I/O. */
package io.blipdb.program;
