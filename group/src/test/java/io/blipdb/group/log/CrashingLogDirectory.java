package io.blipdb.group.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** An in-memory directory that fails after a given number of operations, and loses unsynced sectors in a crash. */
final class CrashingLogDirectory implements LogDirectory {
    private static final int SECTOR_BYTES = 64;

    private Map<String, MemoryFile> files = new TreeMap<>();
    private Map<String, MemoryFile> durableFiles = new TreeMap<>();
    private int remainingOperationCount = Integer.MAX_VALUE;
    private int openCount;

    /** Returns the number of calls to {@link #openFile}. */
    int getOpenCount() {
        return openCount;
    }

    void failAfter(int operationCount) {
        remainingOperationCount = operationCount;
    }

    void losePower(Random random) {
        files = new TreeMap<>(durableFiles);
        for (MemoryFile file : files.values()) {
            byte[] kept = Arrays.copyOf(file.durable, random.nextBoolean() ? file.durable.length : file.content.length);
            for (int offset = 0; offset < kept.length; offset += SECTOR_BYTES) {
                if (random.nextInt(4) > 0) {
                    System.arraycopy(file.content, offset, kept, offset, Math.min(SECTOR_BYTES, kept.length - offset));
                }
            }
            file.content = kept;
            file.durable = kept.clone();
        }
    }

    /** Returns the live content of a file, for the test to corrupt. */
    byte[] getContent(String name) {
        return files.get(name).content;
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public LogFile openFile(String name) {
        openCount++;
        return files.computeIfAbsent(name, _ -> new MemoryFile());
    }

    @Override
    public void deleteFile(String name) throws IOException {
        countOperation();
        files.remove(name);
    }

    @Override
    public void sync() throws IOException {
        countOperation();
        durableFiles = new TreeMap<>(files);
    }

    @Override
    public long getFileIdentity(String name) {
        return 1;
    }

    private void countOperation() throws IOException {
        if (remainingOperationCount-- <= 0) {
            throw new IOException("injected failure");
        }
    }

    private final class MemoryFile implements LogFile {
        private byte[] content = {};
        private byte[] durable = {};

        @Override
        public long getSizeBytes() {
            return content.length;
        }

        @Override
        public void read(long offset, ByteBuffer target) {
            target.put(content, (int) offset, Math.min(target.remaining(), content.length - (int) offset));
        }

        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            countOperation();
            content = Arrays.copyOf(content, Math.max(content.length, (int) offset + source.remaining()));
            source.get(content, (int) offset, source.remaining());
        }

        @Override
        public void sync() throws IOException {
            countOperation();
            durable = content.clone();
        }

        @Override
        public void close() {}
    }
}
