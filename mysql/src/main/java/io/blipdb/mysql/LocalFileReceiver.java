package io.blipdb.mysql;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Receives the file of a LOAD DATA LOCAL statement into memory. All its rows go into one transaction, which is held in
 * memory too, and a buffered file lets the statement restart after a lock wait or a lost certification.
 */
final class LocalFileReceiver {
    private final Connection connection;
    private final List<byte[]> chunks = new ArrayList<>();
    private final CompletableFuture<List<byte[]>> contents = new CompletableFuture<>();

    LocalFileReceiver(Connection connection) {
        this.connection = connection;
    }

    /** The connection's {@link InputBudget} bounds the size of the file. */
    CompletableFuture<List<byte[]>> receiveFile() {
        connection.expectPayload(this::addChunk);
        return contents;
    }

    void abort() {
        contents.completeExceptionally(new SqlException(ErrorCode.QUERY_INTERRUPTED));
    }

    private void addChunk(byte[] chunk) {
        if (chunk.length == 0) {
            contents.complete(chunks);
        } else {
            chunks.add(chunk);
            connection.expectPayload(this::addChunk);
        }
    }
}
