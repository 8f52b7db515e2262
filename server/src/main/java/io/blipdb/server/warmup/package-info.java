/** Has the JIT compiler compile the statement path before clients need it. */
package io.blipdb.server.warmup;
