/** Server-side prepared statements: their handles and the decoding of their parameters. */
package io.blipdb.mysql.statement;
