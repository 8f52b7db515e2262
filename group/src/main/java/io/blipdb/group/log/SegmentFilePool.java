package io.blipdb.group.log;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Supplies the writer with files whose blocks are already written, so that its fdatasync needs no file system journal
 * commit. Files are recycled from discarded segments, or filled with zeros in the background.
 */
final class SegmentFilePool {
    private static final int MAX_SPARE_FILE_COUNT = 2;

    /** Zeros are synced in small steps, so that a commit never waits behind a whole segment of them. */
    private static final int FILL_STEP_BYTES = 1 << 20;

    private static final ByteBuffer ZEROS =
            ByteBuffer.allocateDirect(FILL_STEP_BYTES).asReadOnlyBuffer();

    private final LogDirectory directory;
    private final LogExecutors executors;
    private final Queue<Integer> spareFileNumbers = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isFilling = new AtomicBoolean();
    private int nextFileNumber = 1;
    private int fillFileNumber;
    private long fillSizeBytes;
    private long filledBytes;

    /** Adopts the segment files of {@code directory} that are not in {@code usedSegments}. */
    SegmentFilePool(LogDirectory directory, LogExecutors executors, List<Segment> usedSegments) throws IOException {
        this.directory = directory;
        this.executors = executors;
        List<Integer> usedFileNumbers =
                usedSegments.stream().map(Segment::fileNumber).toList();
        for (int fileNumber : usedFileNumbers) {
            nextFileNumber = Math.max(nextFileNumber, fileNumber + 1);
        }
        for (String name : directory.listFiles()) {
            Integer fileNumber = name.startsWith(Segment.FILE_PREFIX)
                    ? Ints.tryParse(name.substring(Segment.FILE_PREFIX.length()))
                    : null;
            if (fileNumber != null && !usedFileNumbers.contains(fileNumber)) {
                nextFileNumber = Math.max(nextFileNumber, fileNumber + 1);
                releaseFile(fileNumber);
            }
        }
    }

    boolean hasSpareFile() {
        return !spareFileNumbers.isEmpty();
    }

    /** Returns the number of a spare file, or else of a new empty one. Its directory entry is durable. */
    int acquireFile() throws IOException {
        Integer spare = spareFileNumbers.poll();
        if (spare != null) {
            return spare;
        }
        writeZeros(nextFileNumber, 0, 0);
        directory.sync();
        return nextFileNumber++;
    }

    /** Takes back a file that no durable manifest lists. */
    void releaseFile(int fileNumber) {
        if (spareFileNumbers.size() < MAX_SPARE_FILE_COUNT) {
            spareFileNumbers.add(fileNumber);
            return;
        }
        executors.allocator().execute(() -> {
            try {
                directory.deleteFile(Segment.formatFileName(fileNumber));
            } catch (IOException e) {
                executors.onFailure().accept(e);
            }
        });
    }

    /**
     * Has the next spare file filled to at least {@code fraction} of its size, unless a spare one exists. Filling a
     * whole segment at once takes most of a core for up to half a second, and on all members at the same time.
     *
     * @param sizeBytes the size of the file, if this call starts a new one
     */
    void prepareSpareFile(long sizeBytes, double fraction) {
        if (isFilling.get() || hasSpareFile()) {
            return;
        }
        if (filledBytes == fillSizeBytes) {
            fillFileNumber = nextFileNumber++;
            fillSizeBytes = sizeBytes;
            filledBytes = 0;
        }
        long dueBytes = (long) (fraction * fillSizeBytes);
        if (filledBytes <= dueBytes) {
            long fromOffset = filledBytes;
            filledBytes = Math.min(fillSizeBytes, (dueBytes / FILL_STEP_BYTES + 1) * FILL_STEP_BYTES);
            startFilling(fillFileNumber, fromOffset, filledBytes, filledBytes == fillSizeBytes);
        }
    }

    private void startFilling(int fileNumber, long fromOffset, long toOffset, boolean completesFile) {
        isFilling.set(true);
        executors.allocator().execute(() -> {
            try {
                writeZeros(fileNumber, fromOffset, toOffset);
                if (completesFile) {
                    directory.sync();
                    spareFileNumbers.add(fileNumber);
                }
                isFilling.set(false);
            } catch (IOException e) {
                executors
                        .onFailure()
                        .accept(new IOException(
                                "cannot allocate a log segment in " + directory + ": " + e.getMessage(), e));
            }
        });
    }

    /** Creates the file if it is absent. */
    private void writeZeros(int fileNumber, long fromOffset, long toOffset) throws IOException {
        try (LogFile file = directory.openFile(Segment.formatFileName(fileNumber))) {
            for (long offset = fromOffset; offset < toOffset; offset += FILL_STEP_BYTES) {
                file.write(offset, ZEROS.slice(0, (int) Math.min(FILL_STEP_BYTES, toOffset - offset)));
                file.sync();
            }
        }
    }
}
