/** The sockets and threads around the router cores. */
package io.blipdb.router.net;
