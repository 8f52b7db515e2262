/** Lets the single-statement transactions of one node share a grant of hot rows. See docs/hot-rows.md. */
package io.blipdb.replication.chain;
