/** Window functions and their frames. */
package io.blipdb.sql.executor.window;
