/** A router process: its wiring, readiness and metrics. */
package io.blipdb.server.router;
