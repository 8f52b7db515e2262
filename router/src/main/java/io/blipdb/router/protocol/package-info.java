/** The frames that a router and a node exchange on a channel. */
package io.blipdb.router.protocol;
