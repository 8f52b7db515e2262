package io.blipdb.binlog.changestream;

import org.jspecify.annotations.Nullable;

/** The positions after the latest transactions by seqno, from which a snapshot gets its own. Thread-safe. */
final class PositionHistory {
    /** About 9 s at 30,000 transactions a second, in 4 MiB. */
    private static final int CAPACITY = 1 << 18;

    private static final int OFFSET_BITS = 36;

    private final long[] seqnos = new long[CAPACITY];
    private final long[] packedPositions = new long[CAPACITY];
    private final long firstNumber;
    private long lastNumber;

    PositionHistory(long seqno, LogPosition position) {
        firstNumber = position.transactionNumber();
        addPosition(seqno, position);
    }

    synchronized void addPosition(long seqno, LogPosition position) {
        lastNumber = position.transactionNumber();
        seqnos[getSlot(lastNumber)] = seqno;
        packedPositions[getSlot(lastNumber)] = (long) position.fileNumber() << OFFSET_BITS | position.offset();
    }

    /** Returns null if {@code seqno} is too old. */
    synchronized @Nullable LogPosition findPosition(long seqno) {
        for (long number = lastNumber; number >= firstNumber && number > lastNumber - CAPACITY; number--) {
            if (seqnos[getSlot(number)] <= seqno) {
                long packed = packedPositions[getSlot(number)];
                return new LogPosition((int) (packed >>> OFFSET_BITS), packed & ((1L << OFFSET_BITS) - 1), number);
            }
        }
        return null;
    }

    private static int getSlot(long transactionNumber) {
        return (int) (transactionNumber % CAPACITY);
    }
}
