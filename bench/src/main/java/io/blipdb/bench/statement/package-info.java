/** Times each class of SQL statement on several servers in turn. */
package io.blipdb.bench.statement;
