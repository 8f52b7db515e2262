/** The SQL front end: lexer, statement shapes for the plan cache, and a recursive-descent parser of MySQL 8.4. */
package io.blipdb.sql.parser;
