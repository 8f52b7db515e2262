package io.blipdb.sql.function.string;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.SqlType;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** COMPRESS and its inverses. The format is the original length in four little-endian bytes, then a zlib stream. */
public final class CompressionFunctions {
    private static final int LENGTH_MASK = 0x3FFF_FFFF;

    private CompressionFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "compress",
                1,
                call -> Derivation.of(SqlType.LONGBLOB)
                        .apply(call.asBytes(0), (bytes, _) -> bytes.length == 0 ? bytes : compressBytes(bytes)));
        registry.define(
                "uncompress",
                1,
                call -> Derivation.of(SqlType.LONGBLOB)
                        .apply(
                                call.asBytes(0),
                                (bytes, context) -> bytes.length == 0
                                        ? bytes
                                        : call.checkPacketLimit(readLength(bytes), context)
                                                ? decompressBytes(bytes, context)
                                                : null));
        registry.define(
                "uncompressed_length",
                1,
                call -> Derivation.of(SqlType.BIGINT).apply(call.asBytes(0), (bytes, _) -> (long) readLength(bytes)));
    }

    private static byte[] compressBytes(byte[] bytes) {
        try (InputStream deflated = new DeflaterInputStream(new ByteArrayInputStream(bytes))) {
            byte[] result = Bytes.concat(Ints.toByteArray(Integer.reverseBytes(bytes.length)), deflated.readAllBytes());
            // The period protects a final space from being trimmed.
            return result[result.length - 1] == ' ' ? Bytes.concat(result, new byte[] {'.'}) : result;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static byte @Nullable [] decompressBytes(byte[] bytes, EvaluationContext context) {
        try (InputStream inflated =
                new InflaterInputStream(new ByteArrayInputStream(bytes, Integer.BYTES, bytes.length))) {
            return inflated.readNBytes(Math.max(1, readLength(bytes)));
        } catch (IOException _) {
            context.reportInvalidData(ErrorCode.ZLIB_Z_DATA_ERROR);
            return null;
        }
    }

    private static int readLength(byte[] bytes) {
        return bytes.length <= Integer.BYTES ? 0 : Integer.reverseBytes(Ints.fromByteArray(bytes)) & LENGTH_MASK;
    }
}
