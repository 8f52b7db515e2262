package io.blipdb.storage.rocks;

import io.blipdb.storage.Directories;
import io.blipdb.storage.Mutation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes point mutations in ascending key order to a table file that a database can ingest. */
final class TableFileWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 128 << 10;

    private final Path file;
    private final EnvOptions fileOptions =
            new EnvOptions().setWritableFileMaxBufferSize(RocksSettings.BACKGROUND_IO_BYTES);
    private final SstFileWriter writer;
    private final ByteBuffer keyBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private final ByteBuffer valueBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    private long writtenBytes;

    TableFileWriter(Path file, Options options) {
        this.file = file;
        this.writer = new SstFileWriter(fileOptions, options);
    }

    void openFile() throws RocksDBException {
        writer.open(file.toString());
    }

    void addMutations(List<Mutation> mutations) throws RocksDBException {
        for (Mutation mutation : mutations) {
            switch (mutation) {
                case Mutation.Put put -> addPut(put);
                case Mutation.Delete(byte[] key) -> writer.delete(key);
                case Mutation.DeleteRange _ -> throw new IllegalArgumentException("mutations has a range deletion");
            }
            writtenBytes += BatchEncoder.estimateMemtableBytes(mutation);
        }
    }

    /** Returns the size that the mutations would have in a memtable. */
    long getWrittenBytes() {
        return writtenBytes;
    }

    /** Syncs the file and reads it back, because RocksDB drops it from the page cache although it is read the most. */
    void finishFile(BooleanSupplier pacer) throws RocksDBException {
        writer.finish();
        Directories.executeUnchecked(() -> readFileBackward(pacer));
    }

    @Override
    public void close() {
        writer.close();
        fileOptions.close();
    }

    private void addPut(Mutation.Put put) throws RocksDBException {
        if (Math.max(put.key().length, put.length()) > BUFFER_BYTES) {
            writer.put(put.key(), put.copyValue());
        } else {
            writer.put(
                    keyBuffer.clear().put(put.key()).flip(),
                    valueBuffer
                            .clear()
                            .put(put.buffer(), put.offset(), put.length())
                            .flip());
        }
    }

    /**
     * A forward read would start the kernel's readahead, whose large requests delay the fsync of the group log. A
     * mapping would delay safepoints during each page fault.
     */
    private Path readFileBackward(BooleanSupplier pacer) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            for (long index = channel.size() / BUFFER_BYTES; index >= 0 && pacer.getAsBoolean(); index--) {
                channel.read(valueBuffer.clear(), index * BUFFER_BYTES);
            }
            return file;
        }
    }
}
