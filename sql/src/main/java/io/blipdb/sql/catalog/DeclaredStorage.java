package io.blipdb.sql.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * How a table's definition asked MySQL to store it. It has no effect here, but has one on a followed source.
 *
 * @param hadHashKey true once a unique key was declared USING HASH, and otherwise null
 */
public record DeclaredStorage(
        boolean hasOtherEngine,
        boolean isPartitioned,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean hadHashKey) {
    public static final DeclaredStorage DEFAULT = new DeclaredStorage(false, false, null);

    public DeclaredStorage withEngine(String engine) {
        return new DeclaredStorage(StorageEngines.isSubstituted(engine), isPartitioned, hadHashKey);
    }

    public DeclaredStorage withPartitioning(boolean hasPartitions) {
        return new DeclaredStorage(hasOtherEngine, hasPartitions, hadHashKey);
    }

    public DeclaredStorage withHashKey() {
        return new DeclaredStorage(hasOtherEngine, isPartitioned, true);
    }

    public boolean mayHaveHashKey() {
        return hadHashKey != null;
    }
}
