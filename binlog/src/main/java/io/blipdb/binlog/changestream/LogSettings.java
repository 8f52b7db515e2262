package io.blipdb.binlog.changestream;

import io.blipdb.binlog.changestream.format.LogIdentity;
import io.blipdb.sql.binlog.BinaryLog;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Dialect;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the log's settings from the cluster's stored {@code variables}. */
public record LogSettings(Map<String, String> variables) {
    /** Returns the values of {@link BinaryLog#MANAGED_VARIABLES} for the log {@code identity}. */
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
        return getInteger("max_binlog_size", BinaryLog.DEFAULT_FILE_BYTES);
    }

    long getMaxSizeBytes() {
        return getInteger("binlog_space_limit", 0);
    }

    Duration getMaxAge() {
        return Duration.ofSeconds(getInteger("binlog_expire_logs_seconds", BinaryLog.DEFAULT_EXPIRY_SECONDS));
    }

    private long getInteger(String name, long defaultValue) {
        String text = variables.get(name);
        return text == null ? defaultValue : Long.parseLong(text);
    }
}
