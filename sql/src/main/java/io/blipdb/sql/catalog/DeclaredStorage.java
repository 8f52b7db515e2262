package io.blipdb.sql.catalog;

/** How a table's definition asked MySQL to store it. It has no effect here, but has one on a followed source. */
public record DeclaredStorage(boolean hasOtherEngine, boolean isPartitioned) {
    public static final DeclaredStorage DEFAULT = new DeclaredStorage(false, false);

    public DeclaredStorage withEngine(String engine) {
        return new DeclaredStorage(StorageEngines.isSubstituted(engine), isPartitioned);
    }

    public DeclaredStorage withPartitioning(boolean hasPartitions) {
        return new DeclaredStorage(hasOtherEngine, hasPartitions);
    }
}
