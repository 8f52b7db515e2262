/** The admin port: health checks, metrics, the status page and authenticated operator requests. */
package io.blipdb.server.admin;
