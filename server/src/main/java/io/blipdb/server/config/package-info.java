/** The configuration file and credentials of a node: generating, reading and validating them. */
package io.blipdb.server.config;
