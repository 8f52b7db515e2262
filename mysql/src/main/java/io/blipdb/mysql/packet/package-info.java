/** Packet framing, primitive encodings and the constants of the MySQL client/server protocol. */
package io.blipdb.mysql.packet;
