package io.blipdb.storage.rocks;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.blipdb.storage.Directories;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The sizes of a database's table files.
 *
 * @param baseLevelBytes the level that a compaction of level 0 rewrites as a whole
 * @param outputBytes the files that running compactions have written
 */
record LevelSizes(long liveBytes, long level0Bytes, long baseLevelBytes, long outputBytes) {
    private static final int HEADER_LINE_COUNT = 2;
    private static final Splitter FIELDS = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();

    static LevelSizes measure(RocksDB rocks) throws RocksDBException {
        List<List<String>> levels = readLevels(rocks);
        long directoryBytes = Directories.listEntries(Path.of(rocks.getName())).stream()
                .filter(RocksCheckpointFormat::isTableFile)
                .mapToLong(file -> file.toFile().length())
                .sum();
        return new LevelSizes(
                rocks.getLongProperty("rocksdb.live-sst-files-size"),
                parseSizeBytes(levels.getFirst()),
                readBaseLevelBytes(rocks, levels),
                Math.max(0, directoryBytes - rocks.getLongProperty("rocksdb.total-sst-files-size")));
    }

    static long measureLevel0Bytes(RocksDB rocks) throws RocksDBException {
        return parseSizeBytes(readLevels(rocks).getFirst());
    }

    static int measureBacklogFileCount(RocksDB rocks, long targetBytes) throws RocksDBException {
        List<List<String>> levels = readLevels(rocks);
        return computeBacklogFileCount(
                parseSizeBytes(levels.getFirst()), readBaseLevelBytes(rocks, levels), targetBytes);
    }

    /**
     * Returns level 0 and the base level's excess over {@code targetBytes}, as a number of files of level 0. RocksDB
     * prefers compactions of level 0, so a backlog gathers in the base level first, and each of them rewrites it.
     */
    static int computeBacklogFileCount(long level0Bytes, long baseLevelBytes, long targetBytes) {
        double backlogBytes = level0Bytes + Math.max(0, baseLevelBytes - targetBytes);
        return (int) (RocksSettings.LEVEL0_COMPACTION_FILE_COUNT * backlogBytes / targetBytes);
    }

    private static long readBaseLevelBytes(RocksDB rocks, List<List<String>> levels) throws RocksDBException {
        int baseLevel = (int) rocks.getLongProperty("rocksdb.base-level");
        return baseLevel > 0 ? parseSizeBytes(levels.get(baseLevel)) : 0;
    }

    /** Each line has a level, its file count and its size in MiB. */
    private static List<List<String>> readLevels(RocksDB rocks) throws RocksDBException {
        return rocks.getProperty("rocksdb.levelstats")
                .lines()
                .skip(HEADER_LINE_COUNT)
                .map(FIELDS::splitToList)
                .toList();
    }

    private static long parseSizeBytes(List<String> level) {
        return Long.parseLong(level.get(2)) << 20;
    }
}
