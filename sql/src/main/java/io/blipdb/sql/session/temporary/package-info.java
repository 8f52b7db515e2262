/** Temporary tables, which live in the heap of one session and are not replicated. */
package io.blipdb.sql.session.temporary;
