/** What sessions need from, and offer to, the module that writes and reads binary logs. */
package io.blipdb.sql.binlog;
