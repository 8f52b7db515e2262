package io.blipdb.sql.catalog;

import io.blipdb.sql.parser.tree.TriggerEvent;

/** A row trigger. It is part of its table's definition, so no writer of the table can miss its creation. */
public record Trigger(String name, TriggerEvent event, String bodyText, ProgramOrigin origin) {}
