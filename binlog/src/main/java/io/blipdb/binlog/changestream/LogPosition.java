package io.blipdb.binlog.changestream;

/** The point in a log that follows the transaction {@code transactionNumber}. */
public record LogPosition(int fileNumber, long offset, long transactionNumber) {}
