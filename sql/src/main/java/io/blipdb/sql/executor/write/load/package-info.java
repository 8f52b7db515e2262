/** Reads the delimited text files of LOAD DATA. */
package io.blipdb.sql.executor.write.load;
