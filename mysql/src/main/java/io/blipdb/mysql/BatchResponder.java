package io.blipdb.mysql;

import static java.util.Objects.requireNonNull;

import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.mysql.packet.PacketWriter;
import io.blipdb.mysql.result.ResponseWriter;
import io.blipdb.sql.session.BatchedQuery;
import io.blipdb.sql.session.QueryBatch;
import io.blipdb.sql.session.RowOutput;
import io.blipdb.sql.session.plan.ResultDescription;
import io.blipdb.sql.type.codec.CellSelection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the responses of one {@link QueryBatch}, one after another in the same buffer. */
final class BatchResponder implements RowOutput, AutoCloseable {
    private static final int FIRST_SEQUENCE_ID = 1;

    private final QueryBatch batch;
    private final RequestMeter meter;
    private final List<BatchedQuery> answeredQueries = new ArrayList<>();
    private final PacketWriter packets = new PacketWriter();
    private @Nullable ResponseWriter responses;

    BatchResponder(QueryBatch batch, RequestMeter meter) {
        this.meter = meter;
        this.batch = batch;
    }

    /** Returns the response, which is valid until the next call, or null if the session has to execute {@code query}. */
    @Nullable
    PacketWriter tryAnswerQuery(BatchedQuery query, IdleConnection connection) {
        packets.truncate(0);
        packets.setSequenceId(FIRST_SEQUENCE_ID);
        responses = new ResponseWriter(packets, connection.session(), new Capabilities(connection.capabilityFlags()));
        if (!batch.tryExecuteQuery(query, connection.session(), this)) {
            return null;
        }
        getResponses().writeEndOfResult(false);
        answeredQueries.add(query);
        return packets;
    }

    @Override
    public void startResultSet(ResultDescription description) {
        getResponses().startResultSet(description);
    }

    @Override
    public void addRow(@Nullable Object[] values) {
        getResponses().writeRow(values);
    }

    @Override
    public void addStoredRow(byte[] row, CellSelection cells) {
        getResponses().writeStoredRow(row, cells);
    }

    @Override
    public boolean isOutputFull() {
        return packets.getSizeBytes() >= ConnectionOutput.MAX_BUFFERED_BYTES;
    }

    @Override
    public void close() {
        batch.close();
        long endNanos = System.nanoTime();
        for (BatchedQuery query : answeredQueries) {
            meter.recordRequest(query.getArrivalNanos(), endNanos);
        }
        packets.truncate(0);
        packets.releaseBuffer();
    }

    private ResponseWriter getResponses() {
        return requireNonNull(responses);
    }
}
