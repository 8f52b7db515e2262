package io.blipdb.testkit.simulation.environment;

import io.blipdb.group.log.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** A file with a page cache. A power loss keeps an arbitrary subset of its unsynced sectors. */
final class SimulatedFile implements LogFile {
    private static final int SECTOR_BYTES = 64;

    private final SimulatedDisk disk;
    private byte[] cached = {};
    private byte[] durable = {};
    private int dirtyStart = Integer.MAX_VALUE;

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
        for (int offset = dirtyStart / SECTOR_BYTES * SECTOR_BYTES; offset < kept.length; offset += SECTOR_BYTES) {
            if (random.nextInt(4) > 0) {
                System.arraycopy(cached, offset, kept, offset, Math.min(SECTOR_BYTES, kept.length - offset));
            }
        }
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
        dirtyStart = Math.min(dirtyStart, (int) offset);
    }

    @Override
    public void sync() throws IOException {
        disk.countOperation();
        if (durable.length != cached.length) {
            durable = cached.clone();
        } else if (dirtyStart < cached.length) {
            System.arraycopy(cached, dirtyStart, durable, dirtyStart, cached.length - dirtyStart);
        }
        dirtyStart = Integer.MAX_VALUE;
    }

    @Override
    public void close() {}

    private void replaceContent(byte[] content) {
        cached = content;
        durable = content.clone();
        dirtyStart = Integer.MAX_VALUE;
    }
}
