package io.blipdb.sql.function.string;

import com.google.common.hash.Hashing;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.SqlType;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;

/** Hashes and checksums. */
public final class DigestFunctions {
    private static final Map<Long, String> SHA2_ALGORITHMS =
            Map.of(0L, "SHA-256", 224L, "SHA-224", 256L, "SHA-256", 384L, "SHA-384", 512L, "SHA-512");

    private DigestFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define(
                "md5",
                1,
                call -> call.deriveText(32).apply(call.asBytes(0), (bytes, _) -> computeDigest("MD5", bytes)));
        registry.define(
                "sha, sha1",
                1,
                call -> call.deriveText(40).apply(call.asBytes(0), (bytes, _) -> computeDigest("SHA-1", bytes)));
        registry.define("sha2", 2, call -> {
            Operand<String> algorithm = call.asLong(1).map((bitCount, _) -> SHA2_ALGORITHMS.get(bitCount));
            return call.deriveText(128)
                    .apply(algorithm, call.asBytes(0), (name, bytes, _) -> computeDigest(name, bytes));
        });
        registry.define(
                "crc32",
                1,
                call -> Derivation.of(SqlType.BIGINT_UNSIGNED)
                        .apply(
                                call.asBytes(0),
                                (bytes, _) -> Hashing.crc32().hashBytes(bytes).padToLong()));
    }

    private static String computeDigest(String algorithm, byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance(algorithm).digest(bytes));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks the algorithm " + algorithm, e);
        }
    }
}
