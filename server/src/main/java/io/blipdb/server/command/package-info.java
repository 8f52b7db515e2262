/** The operator's commands. */
package io.blipdb.server.command;
