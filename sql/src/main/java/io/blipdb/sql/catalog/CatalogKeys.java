package io.blipdb.sql.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.replication.Keys;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.parser.tree.ProgramKind;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The keys of the system keyspaces. A catalog key is keyspace 0, one byte for the kind of record, and its name. */
public final class CatalogKeys {
    /** Lower ids are reserved for system keyspaces, whose writes do not change the catalog version. */
    public static final int FIRST_USER_KEYSPACE_ID = Keys.FIRST_USER_KEYSPACE_ID;

    /** The keyspaces from this id on belong to temporary tables. They exist only within a session. */
    public static final int FIRST_TEMPORARY_KEYSPACE_ID = 1 << 30;

    /** The keyspace of the locks of GET_LOCK. */
    public static final int NAMED_LOCK_KEYSPACE_ID = 3;

    /** The keyspace of the settings and position of replication from an external source. */
    public static final int FOLLOWER_KEYSPACE_ID = 8;

    /** The keyspace of what only the binary log reads: its clock and version, and the latest schema statement. */
    public static final int BINARY_LOG_KEYSPACE_ID = 11;

    /** The keyspace of the counts of failed logins. In the catalog, each failure would invalidate plans. */
    public static final int LOGIN_FAILURE_KEYSPACE_ID = 16;

    /** The global variable that is stored exactly while the binary log is on, and written only for a new log. */
    public static final String LOG_IDENTITY_VARIABLE = "server_uuid";

    static final byte ACCOUNT_KIND = 'a';
    static final byte DATABASE_KIND = 'd';
    static final byte GLOBAL_VARIABLE_KIND = 'g';
    static final byte TABLE_LOCK_KIND = 'l';
    static final byte NEXT_ID_KIND = 'i';
    static final byte ROUTINE_KIND = 'r';
    static final byte TABLE_KIND = 't';
    static final byte VIEW_KIND = 'v';

    private static final int AUTO_INCREMENT_KEYSPACE_ID = 1;
    private static final int SCHEMA_CHANGE_PROGRESS_KEYSPACE_ID = 2;

    private CatalogKeys() {}

    public static byte[] encodeLoginFailureKey(AccountName name) {
        return Bytes.concat(
                Keys.getKeyspaceStart(LOGIN_FAILURE_KEYSPACE_ID), (name.user() + "\0" + name.host()).getBytes(UTF_8));
    }

    public static byte[] encodeAccountKey(AccountName name) {
        return encodeCatalogKey(ACCOUNT_KIND, name.user(), name.host());
    }

    public static byte[] encodeDatabaseKey(String name) {
        return encodeCatalogKey(DATABASE_KIND, name);
    }

    /** These keys exist from cluster version 3. */
    public static byte[] encodeGlobalVariableKey(String name) {
        return encodeCatalogKey(GLOBAL_VARIABLE_KIND, name);
    }

    /** Returns null unless the catalog key {@code key} is that of a global variable. */
    public static @Nullable String findGlobalVariableName(byte[] key) {
        int nameOffset = Keys.KEYSPACE_ID_BYTES + 1;
        return key[Keys.KEYSPACE_ID_BYTES] == GLOBAL_VARIABLE_KIND
                ? new String(key, nameOffset, key.length - nameOffset, UTF_8)
                : null;
    }

    public static byte[] encodeLogClockKey() {
        return Bytes.concat(Keys.getKeyspaceStart(BINARY_LOG_KEYSPACE_ID), new byte[] {'c'});
    }

    /** Returns the key that exists once events tell replicas the server's version and defaults. */
    public static byte[] encodeLogVersionKey() {
        return Bytes.concat(Keys.getKeyspaceStart(BINARY_LOG_KEYSPACE_ID), new byte[] {'v'});
    }

    public static byte[] encodeLoggedStatementKey() {
        return Bytes.concat(Keys.getKeyspaceStart(BINARY_LOG_KEYSPACE_ID), new byte[] {'s'});
    }

    /** Returns the key of the sequence from which keyspaces, counters and schema changes take their ids. */
    public static byte[] encodeNextIdKey() {
        return encodeCatalogKey(NEXT_ID_KIND);
    }

    public static byte[] encodeTableKey(QualifiedName name) {
        return encodeCatalogKey(TABLE_KIND, name.database(), name.name());
    }

    public static boolean isTableKey(byte[] key) {
        return key[Keys.KEYSPACE_ID_BYTES] == TABLE_KIND;
    }

    /** Returns whether the catalog record at {@code key} decides what an account may access. */
    public static boolean affectsPrivileges(byte[] key) {
        byte kind = key[Keys.KEYSPACE_ID_BYTES];
        return kind == ACCOUNT_KIND || kind == VIEW_KIND || kind == ROUTINE_KIND;
    }

    public static byte[] encodeRoutineKey(ProgramKind kind, QualifiedName name) {
        return encodeCatalogKey(
                ROUTINE_KIND, name.database(), kind.name(), name.name().toLowerCase(Locale.ROOT));
    }

    public static byte[] encodeViewKey(QualifiedName name) {
        return encodeCatalogKey(VIEW_KIND, name.database(), name.name());
    }

    /** Returns what precedes the name in the key of a lock of LOCK TABLES. */
    public static byte[] encodeTableLockPrefix() {
        return encodeCatalogKey(TABLE_LOCK_KIND);
    }

    public static byte[] encodeAutoIncrementKey(int autoIncrementId) {
        return Bytes.concat(Keys.getKeyspaceStart(AUTO_INCREMENT_KEYSPACE_ID), Ints.toByteArray(autoIncrementId));
    }

    /** Returns the key of the ranges that nodes have reserved from a counter. */
    public static byte[] encodeReservationsKey(int autoIncrementId) {
        return Keys.getSuccessor(encodeAutoIncrementKey(autoIncrementId));
    }

    /** Returns the key of the highest value that a committed row of a counter's table has had. */
    public static byte[] encodeHighestValueKey(int autoIncrementId) {
        return Bytes.concat(Keys.getKeyspaceStart(Keys.MAXIMUM_KEYSPACE_ID), Ints.toByteArray(autoIncrementId));
    }

    public static byte[] encodeProgressKey(int schemaChangeId) {
        return Bytes.concat(
                Keys.getKeyspaceStart(SCHEMA_CHANGE_PROGRESS_KEYSPACE_ID), Ints.toByteArray(schemaChangeId));
    }

    /** Returns the kind and the name of the catalog record at {@code key}, or null for one that users do not define. */
    public static @Nullable String describeKey(byte[] key) {
        int nameOffset = Keys.KEYSPACE_ID_BYTES + 1;
        String kind = switch (key[Keys.KEYSPACE_ID_BYTES]) {
            case ACCOUNT_KIND -> "account";
            case DATABASE_KIND -> "database";
            case GLOBAL_VARIABLE_KIND -> "global variable";
            case ROUTINE_KIND -> "routine";
            case TABLE_KIND -> "table";
            case VIEW_KIND -> "view";
            default -> null;
        };
        return kind == null
                ? null
                : kind + " "
                        + SqlQuoting.quoteString(
                                new String(key, nameOffset, key.length - nameOffset, UTF_8).replace('\0', '.'));
    }

    /** NUL can separate the parts because no name may contain it. */
    static byte[] encodeCatalogKey(byte kind, String... nameParts) {
        return Bytes.concat(
                Keys.getKeyspaceStart(Keys.CATALOG_KEYSPACE_ID),
                new byte[] {kind},
                String.join("\0", nameParts).getBytes(UTF_8));
    }
}
