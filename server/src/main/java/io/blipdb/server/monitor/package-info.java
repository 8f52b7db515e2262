/** Observes a running node: status, history, blip reports and metrics. Nothing here waits for the group or the disk. */
package io.blipdb.server.monitor;
