package io.blipdb.sql.session.variable;

import static io.blipdb.sql.session.variable.VariableAccess.BOTH;
import static io.blipdb.sql.session.variable.VariableAccess.FIXED;
import static io.blipdb.sql.session.variable.VariableAccess.GLOBAL;
import static io.blipdb.sql.session.variable.VariableAccess.SESSION;
import static io.blipdb.sql.session.variable.VariableAccess.SESSION_READ_ONLY;
import static io.blipdb.sql.session.variable.VariableType.ofCharacterSet;
import static io.blipdb.sql.session.variable.VariableType.ofChoice;
import static io.blipdb.sql.session.variable.VariableType.ofCollation;
import static io.blipdb.sql.session.variable.VariableType.ofFlag;
import static io.blipdb.sql.session.variable.VariableType.ofInteger;
import static io.blipdb.sql.session.variable.VariableType.ofText;
import static io.blipdb.sql.session.variable.VariableType.ofTimeoutSeconds;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.blipdb.sql.audit.AuditedUsers;
import io.blipdb.sql.binlog.BinaryLog;
import io.blipdb.sql.catalog.StorageEngines;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.function.string.EncryptionMode;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlLocale;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The system variables. A constant without a {@link VariableAccess} is global and read-only. */
@SuppressWarnings("ImmutableEnumChecker") // Every VariableType is immutable.
public enum SystemVariable {
    // Variables that change behaviour.
    AUTO_INCREMENT_INCREMENT(BOTH, ofInteger(1, 1, 65_535)),
    AUTO_INCREMENT_OFFSET(BOTH, ofInteger(1, 1, 65_535)),
    AUTOCOMMIT(BOTH, ofFlag(true)),
    BINLOG_DIALECT(GLOBAL, ofChoice("MYSQL", "MYSQL", "MARIADB")),
    BINLOG_EXPIRE_LOGS_SECONDS(GLOBAL, ofInteger(BinaryLog.DEFAULT_EXPIRY_SECONDS, 0, 0xFFFF_FFFFL)),
    BINLOG_SPACE_LIMIT(GLOBAL, ofInteger(0)),
    BLOCK_ENCRYPTION_MODE(BOTH, ofText(EncryptionMode.DEFAULT_NAME, EncryptionMode::parse)),
    BLIPDB_AUDIT_USERS(GLOBAL, ofText("", AuditedUsers::parse)),
    CHARACTER_SET_CLIENT(BOTH, ofCharacterSet()),
    CHARACTER_SET_CONNECTION(BOTH, ofCharacterSet()),
    CHARACTER_SET_DATABASE(BOTH, ofCharacterSet()),
    CHARACTER_SET_RESULTS(BOTH, ofCharacterSet()),
    CHARACTER_SET_SERVER(BOTH, ofCharacterSet()),
    COLLATION_CONNECTION(BOTH, ofCollation()),
    COLLATION_DATABASE(BOTH, ofCollation()),
    COLLATION_SERVER(BOTH, ofCollation()),
    CONNECT_TIMEOUT(GLOBAL, ofTimeoutSeconds(10)),
    CTE_MAX_RECURSION_DEPTH(BOTH, ofInteger(1000)),
    DEFAULT_PASSWORD_LIFETIME(GLOBAL, ofInteger(0, 0, 65_535)),
    DEFAULT_WEEK_FORMAT(BOTH, ofInteger(0, 0, 7)),
    ERROR_COUNT(SESSION_READ_ONLY, ofInteger(0)),
    FOREIGN_KEY_CHECKS(BOTH, ofFlag(true)),
    GROUP_CONCAT_MAX_LEN(BOTH, ofInteger(1024, 4, Long.MAX_VALUE)),
    IDENTITY(SESSION, ofInteger(0)),
    INNODB_LOCK_WAIT_TIMEOUT(BOTH, ofTimeoutSeconds(50)),
    INTERACTIVE_TIMEOUT(BOTH, ofTimeoutSeconds(28_800)),
    LAST_INSERT_ID(SESSION, ofInteger(0)),
    LC_TIME_NAMES(BOTH, ofText("en_US", SqlLocale::forName)),
    LOCAL_INFILE(GLOBAL, ofFlag(true)),
    LOCK_WAIT_TIMEOUT(BOTH, ofTimeoutSeconds(31_536_000)),
    LOG_BIN(GLOBAL, ofFlag(false)),
    LONG_QUERY_TIME(BOTH, new VariableType.FractionalSeconds(10.0)),
    MAX_ALLOWED_PACKET(GLOBAL, ofInteger(64 << 20, 1024, 1 << 30)),
    MAX_BINLOG_SIZE(GLOBAL, ofInteger(BinaryLog.DEFAULT_FILE_BYTES, 4096, 1 << 30)),
    MAX_EXECUTION_TIME(BOTH, ofInteger(0, 0, Integer.MAX_VALUE)),
    MAX_JOIN_SIZE(BOTH, ofInteger(Long.MAX_VALUE)),
    MAX_PREPARED_STMT_COUNT(GLOBAL, ofInteger(1 << 20, 0, 1 << 22)),
    NET_READ_TIMEOUT(BOTH, ofTimeoutSeconds(30)),
    NET_WRITE_TIMEOUT(BOTH, ofTimeoutSeconds(60)),
    READ_ONLY(GLOBAL, ofFlag(false)),
    SLOW_QUERY_LOG(GLOBAL, ofFlag(true)),
    SQL_BIG_SELECTS(BOTH, ofFlag(true)),
    SQL_MODE(
            BOTH,
            ofText(
                    "ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,"
                            + "ERROR_FOR_DIVISION_BY_ZERO,NO_ENGINE_SUBSTITUTION",
                    SqlMode::parse)),
    SQL_NOTES(BOTH, ofFlag(true)),
    SQL_SAFE_UPDATES(BOTH, ofFlag(false)),
    SQL_SELECT_LIMIT(BOTH, ofInteger(Long.MAX_VALUE)),
    SUPER_READ_ONLY(GLOBAL, ofFlag(false)),
    TIME_ZONE(BOTH, ofText("SYSTEM", TimeZoneSetting::parse)),
    TIMESTAMP(SESSION, new VariableType.FractionalSeconds(0.0)),
    TRANSACTION_ISOLATION(
            BOTH, ofChoice("SERIALIZABLE", "READ-UNCOMMITTED", "READ-COMMITTED", "REPEATABLE-READ", "SERIALIZABLE")),
    TRANSACTION_READ_ONLY(BOTH, ofFlag(false)),
    WAIT_TIMEOUT(BOTH, ofTimeoutSeconds(28_800)),
    WARNING_COUNT(SESSION_READ_ONLY, ofInteger(0)),
    WSREP_RETRY_AUTOCOMMIT(BOTH, ofInteger(1000, 0, 10_000)),

    // Variables of which only the default is implemented.
    CHARACTER_SET_FILESYSTEM(FIXED, ofText("binary", CharacterSet::forName)),
    COMPLETION_TYPE(FIXED, ofChoice("NO_CHAIN", "NO_CHAIN", "CHAIN", "RELEASE")),
    DEFAULT_COLLATION_FOR_UTF8MB4(FIXED, ofCollation()),
    DIV_PRECISION_INCREMENT(FIXED, ofInteger(4)),
    EVENT_SCHEDULER(FIXED, ofChoice("OFF", "OFF", "ON")),
    EXPLICIT_DEFAULTS_FOR_TIMESTAMP(FIXED, ofFlag(true)),
    GENERAL_LOG(FIXED, ofFlag(false)),
    INIT_CONNECT(FIXED, ofText("")),
    INSERT_ID(FIXED, ofInteger(0)),
    LC_MESSAGES(FIXED, ofText("en_US")),

    PROFILING(FIXED, ofFlag(false)),
    SQL_AUTO_IS_NULL(FIXED, ofFlag(false)),
    SQL_GENERATE_INVISIBLE_PRIMARY_KEY(FIXED, ofFlag(false)),
    SQL_REQUIRE_PRIMARY_KEY(FIXED, ofFlag(false)),
    WSREP_DESYNC(FIXED, ofFlag(false)),
    WSREP_ON(FIXED, ofFlag(true)),
    WSREP_OSU_METHOD(FIXED, ofChoice("TOI", "TOI", "RSU", "NBO")),
    WSREP_REJECT_QUERIES(FIXED, ofChoice("NONE", "NONE", "ALL", "ALL_KILL")),
    WSREP_SST_DONOR_REJECTS_QUERIES(FIXED, ofFlag(false)),

    // Hints and tuning that drivers and dumps set. They are stored, and no value changes a result.
    BIG_TABLES(BOTH, ofFlag(false)),
    BINLOG_FORMAT(BOTH, ofChoice("ROW", "MIXED", "STATEMENT", "ROW")),
    BINLOG_ROW_IMAGE(BOTH, ofChoice("FULL", "MINIMAL", "NOBLOB", "FULL")),
    BULK_INSERT_BUFFER_SIZE(BOTH, ofInteger(8 << 20)),
    DEFAULT_STORAGE_ENGINE(BOTH, ofText("InnoDB", StorageEngines::checkName)),
    DEFAULT_TMP_STORAGE_ENGINE(BOTH, ofText("InnoDB", StorageEngines::checkName)),
    EQ_RANGE_INDEX_DIVE_LIMIT(BOTH, ofInteger(200)),
    GTID_PURGED(GLOBAL, ofText("")),
    INFORMATION_SCHEMA_STATS_EXPIRY(BOTH, ofInteger(0)),
    INNODB_STATS_AUTO_RECALC(GLOBAL, ofFlag(true)),
    INNODB_STRICT_MODE(BOTH, ofFlag(true)),
    INTERNAL_TMP_MEM_STORAGE_ENGINE(BOTH, ofText("TempTable")),
    JOIN_BUFFER_SIZE(BOTH, ofInteger(262_144)),
    LOG_BIN_TRUST_FUNCTION_CREATORS(GLOBAL, ofFlag(false)),
    MAX_HEAP_TABLE_SIZE(BOTH, ofInteger(16 << 20)),

    MAX_LENGTH_FOR_SORT_DATA(BOTH, ofInteger(4096)),
    MAX_SEEKS_FOR_KEY(BOTH, ofInteger(Long.MAX_VALUE)),
    MAX_SORT_LENGTH(BOTH, ofInteger(1024)),
    MAX_SP_RECURSION_DEPTH(BOTH, ofInteger(0, 0, 255)),
    NET_BUFFER_LENGTH(GLOBAL, ofInteger(16_384)),
    OPTIMIZER_PRUNE_LEVEL(BOTH, ofInteger(1, 0, 1)),
    OPTIMIZER_SEARCH_DEPTH(BOTH, ofInteger(62)),
    OPTIMIZER_SWITCH(BOTH, ofText("")),
    RANGE_OPTIMIZER_MAX_MEM_SIZE(BOTH, ofInteger(8 << 20)),
    READ_BUFFER_SIZE(BOTH, ofInteger(131_072)),
    READ_RND_BUFFER_SIZE(BOTH, ofInteger(262_144)),
    SESSION_TRACK_GTIDS(BOTH, ofText("OFF")),
    SESSION_TRACK_SCHEMA(BOTH, ofFlag(false)),
    SESSION_TRACK_STATE_CHANGE(BOTH, ofFlag(false)),
    SESSION_TRACK_SYSTEM_VARIABLES(BOTH, ofText("")),
    SESSION_TRACK_TRANSACTION_INFO(BOTH, ofText("OFF")),
    SHOW_CREATE_TABLE_SKIP_SECONDARY_ENGINE(SESSION, ofFlag(false)),
    SHOW_GIPK_IN_CREATE_TABLE_AND_INFORMATION_SCHEMA(BOTH, ofFlag(true)),
    SORT_BUFFER_SIZE(BOTH, ofInteger(262_144)),

    SQL_BUFFER_RESULT(BOTH, ofFlag(false)),
    SQL_LOG_BIN(SESSION, ofFlag(true)),
    SQL_QUOTE_SHOW_CREATE(BOTH, ofFlag(true)),
    SQL_WARNINGS(BOTH, ofFlag(false)),
    TERMINOLOGY_USE_PREVIOUS(BOTH, ofText("NONE")),
    TMP_TABLE_SIZE(BOTH, ofInteger(16 << 20)),
    UNIQUE_CHECKS(BOTH, ofFlag(true)),
    WSREP_CAUSAL_READS(BOTH, ofFlag(true)),

    WSREP_SYNC_WAIT(BOTH, ofInteger(15, 0, 15)),

    // Descriptions of the server.
    BINLOG_CHECKSUM(ofText("CRC32")),
    BINLOG_ROW_METADATA(ofText("MINIMAL")),
    BINLOG_ROW_VALUE_OPTIONS(ofText("")),
    CHARACTER_SET_SYSTEM(ofText("utf8mb3")),
    DATADIR(ofText("")),
    DISCONNECT_ON_EXPIRED_PASSWORD(ofFlag(true)),
    ENFORCE_GTID_CONSISTENCY(ofText("OFF")),
    GTID_EXECUTED(ofText("")),
    GTID_MODE(ofText("OFF")),
    HAVE_QUERY_CACHE(ofText("NO")),
    HOSTNAME(ofText("")),
    INNODB_AUTOINC_LOCK_MODE(ofInteger(2)),
    INNODB_DEFAULT_ROW_FORMAT(ofText("dynamic")),
    INNODB_FILE_PER_TABLE(ofFlag(true)),
    INNODB_FLUSH_LOG_AT_TRX_COMMIT(ofInteger(1)),
    INNODB_PAGE_SIZE(ofInteger(16_384)),
    INNODB_READ_ONLY(ofFlag(false)),
    INNODB_ROLLBACK_ON_TIMEOUT(ofFlag(false)),
    INNODB_VERSION(ofText(SystemVariable.SERVER_VERSION)),
    LICENSE(ofText("")),
    LOG_REPLICA_UPDATES(ofFlag(true)),
    LOWER_CASE_FILE_SYSTEM(ofFlag(false)),
    LOWER_CASE_TABLE_NAMES(ofInteger(0)),
    MAX_CONNECTIONS(ofInteger(0)),
    MAX_ERROR_COUNT(ofInteger(1024)),
    MAX_USER_CONNECTIONS(ofInteger(0)),
    PERFORMANCE_SCHEMA(ofFlag(true)),
    PORT(ofInteger(0)),
    PROTOCOL_VERSION(ofInteger(10)),
    REQUIRE_SECURE_TRANSPORT(ofFlag(false)),
    SERVER_ID(ofInteger(1)),
    SERVER_UUID(ofText("")),
    SKIP_NAME_RESOLVE(ofFlag(true)),
    SKIP_NETWORKING(ofFlag(false)),
    SOCKET(ofText("")),
    SYSTEM_TIME_ZONE(ofText("UTC")),
    VERSION(ofText(SystemVariable.SERVER_VERSION)),
    VERSION_COMMENT(ofText("BlipDB")),
    VERSION_COMPILE_MACHINE(ofText(System.getProperty("os.arch"))),
    VERSION_COMPILE_OS(ofText(System.getProperty("os.name"))),
    WSREP_NODE_NAME(ofText(""));

    /** Drivers, ORMs and proxies choose their SQL dialect by this string. */
    public static final String SERVER_VERSION = "8.4.0-BlipDB";

    private static final ImmutableMap<String, SystemVariable> BY_NAME =
            Maps.uniqueIndex(List.of(values()), SystemVariable::getName);

    private final VariableAccess access;
    /** Keeps the values of a session within the heap that is set aside for each connection. */
    private static final int MAX_SESSION_TEXT_LENGTH = 2048;

    private final VariableType type;

    SystemVariable(VariableType type) {
        this(VariableAccess.READ_ONLY, type);
    }

    SystemVariable(VariableAccess access, VariableType type) {
        this.access = access;
        this.type = type;
    }

    /** Returns the variable called {@code name}, or throws error 1193. MariaDB's {@code tx_} names are aliases. */
    public static SystemVariable forName(String name) {
        String lowerCaseName = Ascii.toLowerCase(name);
        SystemVariable variable = switch (lowerCaseName) {
            case "tx_isolation" -> TRANSACTION_ISOLATION;
            case "tx_read_only" -> TRANSACTION_READ_ONLY;
            default -> BY_NAME.get(lowerCaseName);
        };
        if (variable == null) {
            throw new SqlException(ErrorCode.UNKNOWN_SYSTEM_VARIABLE, name);
        }
        return variable;
    }

    public String getName() {
        return Ascii.toLowerCase(name());
    }

    public boolean hasSessionValue() {
        return access != GLOBAL && access != VariableAccess.READ_ONLY;
    }

    public boolean hasGlobalValue() {
        return access != SESSION && access != SESSION_READ_ONLY;
    }

    public Object getDefaultValue() {
        return type.defaultValue();
    }

    /** Throws unless SET may change the variable in the given scope. */
    public void checkAssignable(boolean isGlobal) {
        if (access == VariableAccess.READ_ONLY || access == SESSION_READ_ONLY) {
            throw new SqlException(ErrorCode.INCORRECT_GLOBAL_LOCAL_VAR, getName(), "read only");
        }
        if (isGlobal ? !hasGlobalValue() : !hasSessionValue()) {
            throw new SqlException(isGlobal ? ErrorCode.LOCAL_VARIABLE : ErrorCode.GLOBAL_VARIABLE, getName());
        }
    }

    /** Validates the number or string {@code value} of a SET, and returns its stored form. */
    public @Nullable Object parseValue(@Nullable Object value) {
        if (value == null) {
            if (this == CHARACTER_SET_RESULTS) {
                return null;
            }
            throw new SqlException(ErrorCode.WRONG_VALUE_FOR_VAR, getName(), "NULL");
        }
        Object parsedValue = type.parseValue(getName(), value);
        if (parsedValue instanceof String text && hasSessionValue() && text.length() > MAX_SESSION_TEXT_LENGTH) {
            throw new SqlException(
                    ErrorCode.WRONG_VALUE_FOR_VAR,
                    getName(),
                    "a text of over " + MAX_SESSION_TEXT_LENGTH + " characters");
        }
        if (access == FIXED && !parsedValue.equals(getDefaultValue())) {
            throw SqlException.unsupported(getName() + " = " + value);
        }
        return parsedValue;
    }

    /** Reverses {@link SystemVariables#getText}. */
    @Nullable
    Object parseText(String text) {
        return parseValue(
                switch (getDefaultValue()) {
                    case Long _ -> Long.valueOf(text);
                    case Double _ -> Double.valueOf(text);
                    default -> this == CHARACTER_SET_RESULTS && text.isEmpty() ? null : text;
                });
    }
}
