package io.blipdb.sql.function.string;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.security.GeneralSecurityException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** A value of {@code block_encryption_mode}, such as aes-256-cbc. */
public record EncryptionMode(int keyBits, String chaining) {
    public static final String DEFAULT_NAME = "aes-128-ecb";

    static final int BLOCK_BYTES = 16;

    private static final Pattern NAME = Pattern.compile("aes-(128|192|256)-(ecb|cbc|cfb1|cfb8|cfb128|ofb)");

    public static EncryptionMode parse(String name) {
        Matcher parts = NAME.matcher(Ascii.toLowerCase(name));
        if (!parts.matches()) {
            throw new SqlException(ErrorCode.WRONG_VALUE_FOR_VAR, "block_encryption_mode", name);
        }
        if (parts.group(2).equals("cfb1")) {
            throw SqlException.unsupported("block_encryption_mode = " + name);
        }
        return new EncryptionMode(Integer.parseInt(parts.group(1)), parts.group(2));
    }

    boolean needsInitializationVector() {
        return !chaining.equals("ecb");
    }

    /** Like MySQL, it folds a {@code password} of any length into the key. */
    Cipher createCipher(int direction, byte[] password, byte[] initializationVector) {
        byte[] key = new byte[keyBits / Byte.SIZE];
        for (int index = 0; index < password.length; index++) {
            key[index % key.length] ^= password[index];
        }
        String padding = chaining.equals("ecb") || chaining.equals("cbc") ? "PKCS5Padding" : "NoPadding";
        try {
            Cipher cipher = Cipher.getInstance("AES/" + chaining + "/" + padding);
            cipher.init(
                    direction,
                    new SecretKeySpec(key, "AES"),
                    needsInitializationVector() ? new IvParameterSpec(initializationVector, 0, BLOCK_BYTES) : null);
            return cipher;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks " + this, e);
        }
    }

    @Override
    public String toString() {
        return "aes-" + keyBits + "-" + chaining;
    }
}
