package io.blipdb.sql.parser.tree;

/** When a trigger fires. */
public enum TriggerEvent {
    BEFORE_INSERT,
    AFTER_INSERT,
    BEFORE_UPDATE,
    AFTER_UPDATE,
    BEFORE_DELETE,
    AFTER_DELETE;

    public boolean isBefore() {
        return getTiming().equals("BEFORE");
    }

    /** Returns BEFORE or AFTER. */
    public String getTiming() {
        return name().substring(0, name().indexOf('_'));
    }

    /** Returns INSERT, UPDATE or DELETE. */
    public String getOperation() {
        return name().substring(name().indexOf('_') + 1);
    }
}
