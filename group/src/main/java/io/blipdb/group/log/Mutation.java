package io.blipdb.group.log;

/** A change that the owner of a log has applied in memory and that the writer repeats on disk. */
sealed interface Mutation {
    record Append(LogEntry entry) implements Mutation {}

    record TruncateAfter(long seqno) implements Mutation {}

    record SaveEntries(long fromSeqno, long toSeqno, String fileName) implements Mutation {}

    record Reset(long seqno, long epoch) implements Mutation {}

    record DiscardBefore(long seqno) implements Mutation {}

    record SetRequiredSeqno(long seqno) implements Mutation {}

    record WriteMetadata(byte[] metadata) implements Mutation {}
}
