package io.blipdb.sql.session.record;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.StatementInputs.Input;
import io.blipdb.sql.expression.StatementInputs.Kind;
import io.blipdb.sql.expression.StatementInputs.Source;
import io.blipdb.sql.session.state.SessionStatus;
import io.blipdb.sql.type.codec.ByteWriter;
import io.blipdb.sql.type.codec.TaggedValues;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one request has added to a record, in the form in which it travels to another node.
 *
 * @param startStatus the status before the record's first statement, or null if an earlier request executed that
 */
public record EncodedAdditions(@Nullable SessionStatus startStatus, List<StatementTrace> traces) {
    private static final int TYPICAL_SIZE_BYTES = 96;

    /** Returns an empty array if there are no traces. */
    public byte[] encode() {
        ByteWriter output = ByteWriter.getScratch(TYPICAL_SIZE_BYTES);
        if (!traces.isEmpty()) {
            TaggedValues.writeValue(output, startStatus == null ? null : startStatus.encode());
            for (int index = 0; index < traces.size(); index++) {
                writeTrace(output, traces.get(index));
            }
        }
        return output.takeBytes();
    }

    public static EncodedAdditions decode(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        byte[] status = input.hasRemaining() ? (byte[]) TaggedValues.readValue(input) : null;
        List<StatementTrace> traces = new ArrayList<>();
        while (input.hasRemaining()) {
            traces.add(readTrace(input));
        }
        return new EncodedAdditions(status == null ? null : SessionStatus.decode(status), traces);
    }

    private static void writeTrace(ByteWriter output, StatementTrace trace) {
        output.writeLong(trace.offset(), Integer.BYTES);
        output.writeLong(trace.digestHigh(), Long.BYTES);
        output.writeLong(trace.digestLow(), Long.BYTES);
        TaggedValues.writeValue(output, trace.time());
        output.writeLong(trace.inputs().size(), Integer.BYTES);
        for (int index = 0; index < trace.inputs().size(); index++) {
            Input input = trace.inputs().get(index);
            output.writeByte(input.source().kind().ordinal());
            output.writeLong(input.source().counterId(), Long.BYTES);
            output.writeLong(input.source().size(), Long.BYTES);
            TaggedValues.writeValue(output, input.value());
        }
        SqlException error = trace.transientError();
        TaggedValues.writeValue(output, error == null ? null : error.getCode().name());
        if (error != null) {
            TaggedValues.writeValue(output, error.getMessage());
        }
    }

    private static StatementTrace readTrace(ByteBuffer input) {
        return new StatementTrace(
                input.getInt(),
                input.getLong(),
                input.getLong(),
                (Instant) TaggedValues.readValue(input),
                readInputs(input),
                TaggedValues.readValue(input) instanceof String codeName
                        ? SqlException.withMessage(
                                ErrorCode.valueOf(codeName), (String) requireNonNull(TaggedValues.readValue(input)))
                        : null);
    }

    private static List<Input> readInputs(ByteBuffer input) {
        List<Input> inputs = new ArrayList<>();
        for (int remainingCount = input.getInt(); remainingCount > 0; remainingCount--) {
            Source source = new Source(Kind.values()[input.get()], input.getLong(), input.getLong());
            inputs.add(new Input(source, requireNonNull(TaggedValues.readValue(input))));
        }
        return inputs;
    }
}
