/** Mathematical functions. */
package io.blipdb.sql.function.numeric;
