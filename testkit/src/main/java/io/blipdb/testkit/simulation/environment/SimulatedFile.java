package io.blipdb.testkit.simulation.environment;

import io.blipdb.group.log.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** A file with a page cache. A power loss keeps an arbitrary subset of its dirty sectors. As on Linux, a failed sync leaves its sectors readable, but clean and unwritten. */
final class SimulatedFile implements LogFile {
    private static final int SECTOR_BYTES = 64;

    private final SimulatedDisk disk;
    private final BitSet dirtySectors = new BitSet();
    private byte[] cached = {};
    private byte[] durable = {};

    SimulatedFile(SimulatedDisk disk) {
        this.disk = disk;
    }

    SimulatedFile copyTo(SimulatedDisk target) {
        SimulatedFile copy = new SimulatedFile(target);
        copy.cached = cached.clone();
        copy.durable = cached.clone();
        return copy;
    }

    void losePower(RandomGenerator random) {
        byte[] kept = Arrays.copyOf(durable, random.nextBoolean() ? durable.length : cached.length);
        dirtySectors.stream().filter(_ -> random.nextInt(4) > 0).forEach(sector -> copySector(sector, kept));
        replaceContent(kept);
    }

    /** Inverts one byte before the trailing zeros. */
    void corruptByte(RandomGenerator random) {
        int usedBytes = cached.length;
        while (usedBytes > 0 && cached[usedBytes - 1] == 0) {
            usedBytes--;
        }
        if (usedBytes > 0) {
            int offset = random.nextInt(usedBytes);
            cached[offset] = (byte) ~cached[offset];
            replaceContent(cached);
        }
    }

    @Override
    public long getSizeBytes() {
        return cached.length;
    }

    @Override
    public void read(long offset, ByteBuffer target) {
        if (offset < cached.length) {
            target.put(cached, (int) offset, Math.min(target.remaining(), cached.length - (int) offset));
        }
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
        disk.countOperation();
        int endOffset = (int) offset + source.remaining();
        if (endOffset > cached.length) {
            cached = Arrays.copyOf(cached, endOffset);
        }
        source.get(cached, (int) offset, source.remaining());
        dirtySectors.set((int) offset / SECTOR_BYTES, Math.ceilDiv(endOffset, SECTOR_BYTES));
    }

    @Override
    public void sync() throws IOException {
        try {
            disk.countOperation();
            if (durable.length != cached.length) {
                durable = Arrays.copyOf(durable, cached.length);
            }
            dirtySectors.stream().forEach(sector -> copySector(sector, durable));
        } finally {
            dirtySectors.clear();
        }
    }

    @Override
    public void close() {}

    private void replaceContent(byte[] content) {
        cached = content;
        durable = content.clone();
        dirtySectors.clear();
    }

    private void copySector(int sector, byte[] target) {
        int offset = sector * SECTOR_BYTES;
        if (offset < target.length) {
            System.arraycopy(cached, offset, target, offset, Math.min(SECTOR_BYTES, target.length - offset));
        }
    }
}
