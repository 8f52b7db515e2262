package io.blipdb.replication.transfer;

/** How much of the current or last full copy this node has received. */
public record TransferProgress(long receivedBytes, long totalBytes) {
    static final TransferProgress NONE = new TransferProgress(0, 0);
}
