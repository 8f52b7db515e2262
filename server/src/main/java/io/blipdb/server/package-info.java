/** Configuration, wiring, operator commands and admin HTTP. */
package io.blipdb.server;
