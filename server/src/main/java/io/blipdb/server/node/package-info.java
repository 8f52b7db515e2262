/** Wires the layers into one running node. */
package io.blipdb.server.node;
