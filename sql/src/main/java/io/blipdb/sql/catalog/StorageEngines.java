package io.blipdb.sql.catalog;

import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import org.jspecify.annotations.Nullable;

/** The names of storage engines that an ordinary table can stand in for. */
public final class StorageEngines {
    private static final ImmutableList<String> NAMES =
            ImmutableList.of("InnoDB", "MyISAM", "MEMORY", "HEAP", "ARCHIVE", "Aria");

    private StorageEngines() {}

    /** Returns whether {@code name} is present, and is not InnoDB. */
    public static boolean isSubstituted(@Nullable String name) {
        return name != null && !name.equalsIgnoreCase("InnoDB");
    }

    /** Returns the usual spelling of {@code name}, or throws error 1286. */
    @CanIgnoreReturnValue
    public static String checkName(String name) {
        return NAMES.stream()
                .filter(name::equalsIgnoreCase)
                .findFirst()
                .orElseThrow(() -> new SqlException(ErrorCode.UNKNOWN_STORAGE_ENGINE, name));
    }
}
