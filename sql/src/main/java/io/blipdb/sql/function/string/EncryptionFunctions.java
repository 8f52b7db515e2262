package io.blipdb.sql.function.string;

import io.blipdb.sql.expression.Derivation;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.function.FunctionRegistry;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import java.security.GeneralSecurityException;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** AES_ENCRYPT and AES_DECRYPT in MySQL's default mode, aes-128-ecb, in which existing data is encrypted. */
public final class EncryptionFunctions {
    private static final int KEY_BYTES = 16;

    private EncryptionFunctions() {}

    public static void registerAll(FunctionRegistry registry) {
        registry.define("aes_encrypt", 2, call -> bindCipher(call, Cipher.ENCRYPT_MODE));
        registry.define("aes_decrypt", 2, call -> bindCipher(call, Cipher.DECRYPT_MODE));
    }

    private static Expression bindCipher(Call call, int mode) {
        long inputBytes = call.getDisplayLength(0)
                * call.getType(0).collation().getCharacterSet().getMaxBytesPerCharacter();
        return Derivation.of(SqlType.ofString(inputBytes + KEY_BYTES, Collation.BINARY))
                .apply(call.asBytes(0), call.asBytes(1), (input, password, _) -> applyCipher(mode, input, password));
    }

    /** Returns null if {@code input} cannot be decrypted with {@code password}. */
    private static byte @Nullable [] applyCipher(int mode, byte[] input, byte[] password) {
        byte[] key = new byte[KEY_BYTES];
        for (int index = 0; index < password.length; index++) {
            key[index % KEY_BYTES] ^= password[index];
        }
        try {
            Cipher cipher = Cipher.getInstance("AES/ECB/PKCS5Padding");
            cipher.init(mode, new SecretKeySpec(key, "AES"));
            return mode == Cipher.DECRYPT_MODE && input.length == 0 ? null : cipher.doFinal(input);
        } catch (BadPaddingException | IllegalBlockSizeException _) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks AES", e);
        }
    }
}
