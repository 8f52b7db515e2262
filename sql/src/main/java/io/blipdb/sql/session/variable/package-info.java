/** System variables and user variables. */
package io.blipdb.sql.session.variable;
