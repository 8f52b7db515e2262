package io.blipdb.sql.function.string;

import com.google.common.primitives.Longs;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.expression.StatementInputs.Kind;
import io.blipdb.sql.expression.StatementInputs.Source;
import io.blipdb.sql.expression.Variability;
import io.blipdb.sql.expression.operator.Logic;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Temporals;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** UUIDs and random bytes. */
public final class UuidFunctions {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Pattern UUID_TEXT =
            Pattern.compile("\\p{XDigit}{32}|\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final int UUID_BYTES = 16;
    private static final int UUID_LENGTH = 36;
    private static final int MAX_RANDOM_BYTES = 1024;

    /** The 100 ns intervals from 1582-10-15, the epoch of a version 1 UUID, to the Unix epoch. */
    private static final long UNIX_EPOCH_TICKS = 0x01B2_1DD2_1381_4000L;

    /** The variant, then a clock sequence and a multicast node id that are random for each process. */
    private static final long NODE_BITS = (RANDOM.nextLong() >>> 2) | Long.MIN_VALUE | (1L << 40);

    private static final AtomicLong LAST_TICKS = new AtomicLong();

    private UuidFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "uuid",
                0,
                call -> call.deriveText(UUID_LENGTH)
                        .withVariability(Variability.VOLATILE)
                        .build(
                                List.of(),
                                (_, context) -> context.getInputs()
                                        .getValue(new Source(Kind.UUID), String.class, UuidFunctions::generateUuid)));
        registry.define(
                "is_uuid",
                1,
                call -> Derivation.of(SqlType.PREDICATE)
                        .apply(call.asText(0), (text, _) -> Logic.toValue(parseUuid(text) != null)));
        registry.define(
                "uuid_to_bin",
                1,
                2,
                call -> EncodingFunctions.deriveBytes(UUID_BYTES)
                        .apply(
                                call.asText(0),
                                asSwapFlag(call),
                                (text, isTimeOrdered, _) -> toBytes(text, isTimeOrdered)));
        registry.define(
                "bin_to_uuid",
                1,
                2,
                call -> call.deriveText(UUID_LENGTH)
                        .apply(
                                call.asBytes(0),
                                asSwapFlag(call),
                                (bytes, isTimeOrdered, _) -> toText(bytes, isTimeOrdered)));
        registry.define(
                "random_bytes",
                1,
                call -> EncodingFunctions.deriveBytes(MAX_RANDOM_BYTES)
                        .withVariability(Variability.VOLATILE)
                        .apply(
                                call.asLong(0),
                                (length, context) -> context.getInputs()
                                        .getValue(
                                                new Source(Kind.RANDOM_BYTES, 0, length),
                                                byte[].class,
                                                () -> generateBytes(length))));
    }

    private static Operand<Boolean> asSwapFlag(Call call) {
        return call.withDefault(1, 0L).asLong(1).map((flag, _) -> flag != 0);
    }

    private static String generateUuid() {
        long now = UNIX_EPOCH_TICKS + Temporals.toMicros(Instant.now()) * 10;
        long ticks = LAST_TICKS.updateAndGet(last -> Math.max(last + 1, now));
        return new UUID(moveLowTimeFirst(ticks | (1L << 60)), NODE_BITS).toString();
    }

    private static byte[] toBytes(String text, boolean isTimeOrdered) {
        byte[] bytes = parseUuid(text);
        if (bytes == null) {
            throw new SqlException(ErrorCode.WRONG_VALUE_FOR_TYPE, "string", text, "uuid_to_bin");
        }
        if (isTimeOrdered) {
            long time = Longs.fromByteArray(bytes);
            ByteBuffer.wrap(bytes)
                    .putShort((short) time)
                    .putShort((short) (time >>> 16))
                    .putInt((int) (time >>> 32));
        }
        return bytes;
    }

    private static String toText(byte[] bytes, boolean isTimeOrdered) {
        if (bytes.length != UUID_BYTES) {
            throw new SqlException(
                    ErrorCode.WRONG_VALUE_FOR_TYPE, "string", HexFormat.of().formatHex(bytes), "bin_to_uuid");
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        long time = buffer.getLong();
        return new UUID(isTimeOrdered ? moveLowTimeFirst(time) : time, buffer.getLong()).toString();
    }

    private static long moveLowTimeFirst(long time) {
        return (time << 32) | ((time >>> 16) & 0xFFFF_0000L) | (time >>> 48);
    }

    private static byte @Nullable [] parseUuid(String text) {
        String unbraced = text.length() == UUID_LENGTH + 2 && text.startsWith("{") && text.endsWith("}")
                ? text.substring(1, UUID_LENGTH + 1)
                : text;
        return UUID_TEXT.matcher(unbraced).matches() ? HexFormat.of().parseHex(unbraced.replace("-", "")) : null;
    }

    private static byte[] generateBytes(long length) {
        if (length < 1 || length > MAX_RANDOM_BYTES) {
            throw new SqlException(ErrorCode.DATA_OUT_OF_RANGE, "length", "random_bytes");
        }
        byte[] bytes = new byte[(int) length];
        RANDOM.nextBytes(bytes);
        return bytes;
    }
}
