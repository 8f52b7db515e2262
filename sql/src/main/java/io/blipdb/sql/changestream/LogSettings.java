package io.blipdb.sql.changestream;

import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Dialect;
import io.blipdb.sql.changestream.format.LogIdentity;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the log's settings from the cluster's stored {@code variables}. */
public record LogSettings(Map<String, String> variables) {
    public static final long DEFAULT_FILE_BYTES = 128 << 20;
    public static final long DEFAULT_EXPIRY_SECONDS = Duration.ofDays(30).toSeconds();

    /** Returns the variables that are stored with the log {@code identity}. */
    public static Map<String, String> describeLog(LogIdentity identity) {
        return Map.of(
                CatalogKeys.LOG_IDENTITY_VARIABLE,
                identity.uuid().toString(),
                "server_id",
                Long.toString(identity.getServerId()),
                "log_bin",
                "ON",
                "gtid_mode",
                "ON",
                "enforce_gtid_consistency",
                "ON");
    }

    /** Returns null while the log is off. */
    public @Nullable LogIdentity findIdentity() {
        String uuid = variables.get(CatalogKeys.LOG_IDENTITY_VARIABLE);
        return uuid == null ? null : new LogIdentity(UUID.fromString(uuid));
    }

    Dialect getDialect() {
        return Dialect.fromVariables(variables);
    }

    long getMaxFileBytes() {
        return getInteger("max_binlog_size", DEFAULT_FILE_BYTES);
    }

    long getMaxSizeBytes() {
        return getInteger("binlog_space_limit", 0);
    }

    Duration getMaxAge() {
        return Duration.ofSeconds(getInteger("binlog_expire_logs_seconds", DEFAULT_EXPIRY_SECONDS));
    }

    private long getInteger(String name, long defaultValue) {
        String text = variables.get(name);
        return text == null ? defaultValue : Long.parseLong(text);
    }
}
