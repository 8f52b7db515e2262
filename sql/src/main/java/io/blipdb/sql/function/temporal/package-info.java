/** Date and time functions, and arithmetic with intervals. */
package io.blipdb.sql.function.temporal;
