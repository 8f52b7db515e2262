/** Authenticated frames between members, routed around silent and lossy links. */
package io.blipdb.group.transport;
