/** What a session remembers between statements. */
package io.blipdb.sql.session.state;
