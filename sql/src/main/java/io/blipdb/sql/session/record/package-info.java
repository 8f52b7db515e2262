/** What a session remembers of its open transaction, in order to execute it again on this node or on another. */
package io.blipdb.sql.session.record;
