/**
 * The syntax tree: immutable records with structural equality and no behavior. Identifiers keep the letter case that
 * was written; keywords and the names of functions, types and options are upper case; the names of variables, character
 * sets and collations are lower case.
 */
package io.blipdb.sql.parser.tree;
