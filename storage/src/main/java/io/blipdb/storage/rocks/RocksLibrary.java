package io.blipdb.storage.rocks;

import io.blipdb.storage.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native library. Its own loader leaves a 15 MB temporary file behind whenever a process is killed. */
final class RocksLibrary {
    private RocksLibrary() {}

    static void loadLibrary() {
        Path directory = Directories.executeUnchecked(() -> Files.createTempDirectory("blipdb-rocksdb"));
        try {
            NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            RocksDB.loadLibrary();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } finally {
            Directories.deleteRecursively(directory);
        }
    }
}
