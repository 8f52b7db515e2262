/** Dispatches statements to their planners and caches the plans. */
package io.blipdb.sql.session.plan;
