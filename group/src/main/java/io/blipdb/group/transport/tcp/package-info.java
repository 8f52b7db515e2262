/** Direct links over TCP with mutual TLS, on a single Netty event loop. */
package io.blipdb.group.transport.tcp;
