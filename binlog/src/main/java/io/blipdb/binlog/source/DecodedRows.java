package io.blipdb.binlog.source;

import com.github.shyiko.mysql.binlog.event.EventData;
import io.blipdb.sql.rowevent.RowEvent;

/** Carries {@code event} through the library's deserializer. */
record DecodedRows(RowEvent event) implements EventData {}
