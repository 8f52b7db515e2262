package io.blipdb.sql.account;

import java.util.EnumSet;
import java.util.Set;

/** MySQL's static privileges, in the order in which SHOW GRANTS lists them. */
public enum Privilege {
    SELECT(Level.TABLE),
    INSERT(Level.TABLE),
    UPDATE(Level.TABLE),
    DELETE(Level.TABLE),
    CREATE(Level.TABLE),
    DROP(Level.TABLE),
    RELOAD(Level.GLOBAL),
    SHUTDOWN(Level.GLOBAL),
    PROCESS(Level.GLOBAL),
    FILE(Level.GLOBAL),
    GRANT_OPTION(Level.TABLE),
    REFERENCES(Level.TABLE),
    INDEX(Level.TABLE),
    ALTER(Level.TABLE),
    SHOW_DATABASES(Level.GLOBAL),
    SUPER(Level.GLOBAL),
    CREATE_TEMPORARY_TABLES(Level.DATABASE),
    LOCK_TABLES(Level.DATABASE),
    EXECUTE(Level.DATABASE),
    REPLICATION_SLAVE(Level.GLOBAL),
    REPLICATION_CLIENT(Level.GLOBAL),
    CREATE_VIEW(Level.TABLE),
    SHOW_VIEW(Level.TABLE),
    CREATE_ROUTINE(Level.DATABASE),
    ALTER_ROUTINE(Level.DATABASE),
    CREATE_USER(Level.GLOBAL),
    EVENT(Level.DATABASE),
    TRIGGER(Level.TABLE),
    CREATE_TABLESPACE(Level.GLOBAL),
    CREATE_ROLE(Level.GLOBAL),
    DROP_ROLE(Level.GLOBAL);

    /** The kinds of scope, from the widest to the narrowest. */
    public enum Level {
        GLOBAL,
        DATABASE,
        TABLE,
        /** Beside TABLE, not within it. */
        ROUTINE
    }

    private final Level narrowestLevel;

    Privilege(Level narrowestLevel) {
        this.narrowestLevel = narrowestLevel;
    }

    /** Returns the privileges that ALL PRIVILEGES denotes at {@code level}. */
    public static Set<Privilege> getAll(Level level) {
        Set<Privilege> privileges = EnumSet.allOf(Privilege.class);
        privileges.removeIf(privilege -> privilege == GRANT_OPTION || !privilege.isGrantableAt(level));
        return privileges;
    }

    public boolean isGrantableAt(Level level) {
        return level == Level.ROUTINE
                ? this == EXECUTE || this == ALTER_ROUTINE || this == GRANT_OPTION
                : level.compareTo(narrowestLevel) <= 0;
    }

    public String getSqlName() {
        return name().replace('_', ' ');
    }
}
