package io.blipdb.sql.function.string;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.util.List;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import org.jspecify.annotations.Nullable;

/** AES_ENCRYPT and AES_DECRYPT. */
public final class EncryptionFunctions {
    private static final int MAX_ARGUMENT_COUNT = 6;

    private EncryptionFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define("aes_encrypt", 2, MAX_ARGUMENT_COUNT, call -> bindCipher(call, Cipher.ENCRYPT_MODE));
        registry.define("aes_decrypt", 2, MAX_ARGUMENT_COUNT, call -> bindCipher(call, Cipher.DECRYPT_MODE));
    }

    private static Expression bindCipher(Call call, int direction) {
        if (call.size() > 3) {
            throw SqlException.unsupported("key derivation in " + Ascii.toUpperCase(call.name()));
        }
        long inputBytes = call.getDisplayLength(0)
                * call.getType(0).collation().getCharacterSet().getMaxBytesPerCharacter();
        Operand<EncryptionMode> mode = call.getSetting("block_encryption_mode", EncryptionMode.DEFAULT_NAME)
                .mapCached((name, _) -> EncryptionMode.parse((String) name));
        Operand<Cipher> cipher = Operand.ofAll(List.of(
                        call.asBytes(1), call.withDefault(2, "").asBytes(2).orElse(new byte[0])))
                .combineWith(mode, (secrets, chosenMode) -> {
                    checkInitializationVector(call, chosenMode, secrets.getLast());
                    return chosenMode.createCipher(direction, secrets.getFirst(), secrets.getLast());
                });
        return Derivation.of(SqlType.ofString(inputBytes + EncryptionMode.BLOCK_BYTES, Collation.BINARY))
                .apply(call.asBytes(0), cipher, (input, initialized, _) -> applyCipher(initialized, direction, input));
    }

    private static void checkInitializationVector(Call call, EncryptionMode mode, byte[] vector) {
        if (mode.needsInitializationVector() && vector.length < EncryptionMode.BLOCK_BYTES) {
            call.checkArgumentCount(call.size() == 3);
            throw new SqlException(ErrorCode.AES_INVALID_IV, call.name(), EncryptionMode.BLOCK_BYTES);
        }
    }

    /** Returns null if {@code input} cannot be decrypted. */
    private static byte @Nullable [] applyCipher(Cipher cipher, int direction, byte[] input) {
        boolean lacksPadding = direction == Cipher.DECRYPT_MODE
                && input.length == 0
                && !cipher.getAlgorithm().endsWith("NoPadding");
        try {
            return lacksPadding ? null : cipher.doFinal(input);
        } catch (BadPaddingException | IllegalBlockSizeException _) {
            return null;
        }
    }
}
