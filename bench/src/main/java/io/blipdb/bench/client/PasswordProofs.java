package io.blipdb.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import javax.crypto.Cipher;

/** The client side of MySQL's two password plugins. */
final class PasswordProofs {
    private PasswordProofs() {}

    static byte[] computeScramble(String plugin, String password, byte[] nonce) throws GeneralSecurityException {
        if (password.isEmpty()) {
            return new byte[0];
        }
        boolean sha2 = plugin.equals("caching_sha2_password");
        if (!sha2 && !plugin.equals("mysql_native_password")) {
            throw new GeneralSecurityException("authentication plugin '" + plugin + "' is not supported");
        }
        MessageDigest digest = MessageDigest.getInstance(sha2 ? "SHA-256" : "SHA-1");
        byte[] hash = digest.digest(password.getBytes(UTF_8));
        byte[] doubleHash = digest.digest(hash);
        return applyMask(hash, digest.digest(sha2 ? Bytes.concat(doubleHash, nonce) : Bytes.concat(nonce, doubleHash)));
    }

    static byte[] encryptPassword(String publicKeyPem, String password, byte[] nonce) throws GeneralSecurityException {
        byte[] encodedKey = Base64.getMimeDecoder().decode(publicKeyPem.replaceAll("-----[A-Z ]+-----", ""));
        Cipher cipher = Cipher.getInstance("RSA/ECB/OAEPWithSHA-1AndMGF1Padding");
        cipher.init(
                Cipher.ENCRYPT_MODE, KeyFactory.getInstance("RSA").generatePublic(new X509EncodedKeySpec(encodedKey)));
        return cipher.doFinal(applyMask((password + '\0').getBytes(UTF_8), nonce));
    }

    private static byte[] applyMask(byte[] data, byte[] mask) {
        for (int index = 0; index < data.length; index++) {
            data[index] ^= mask[index % mask.length];
        }
        return data;
    }
}
