/** Encodes responses: OK and error packets, column definitions, and text and binary rows. */
package io.blipdb.mysql.result;
