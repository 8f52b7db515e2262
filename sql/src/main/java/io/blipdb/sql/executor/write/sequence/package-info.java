/** AUTO_INCREMENT values: each node generates them from blocks that it reserves with certified transactions. */
package io.blipdb.sql.executor.write.sequence;
