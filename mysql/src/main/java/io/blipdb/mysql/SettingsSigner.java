package io.blipdb.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.security.MessageDigest;
import java.util.Arrays;

/** Proves that settings or tickets come from a node of this cluster, and were given to this router. */
final class SettingsSigner {
    private static final int SIGNATURE_BYTES = 32;

    private final HashFunction hmac;

    SettingsSigner(byte[] clusterKey, String routerSubject) {
        hmac = Hashing.hmacSha256(
                Hashing.hmacSha256(clusterKey).hashString(routerSubject, UTF_8).asBytes());
    }

    byte[] sign(byte[] content) {
        return Bytes.concat(content, hmac.hashBytes(content).asBytes());
    }

    static byte[] removeSignature(byte[] signed) {
        return Arrays.copyOf(signed, signed.length - SIGNATURE_BYTES);
    }

    /** Returns whether {@code signed} is a result of {@link #sign}, whose content it starts with. */
    boolean isAuthentic(byte[] signed) {
        int contentBytes = signed.length - SIGNATURE_BYTES;
        return contentBytes >= 0
                && MessageDigest.isEqual(
                        hmac.hashBytes(signed, 0, contentBytes).asBytes(),
                        Arrays.copyOfRange(signed, contentBytes, signed.length));
    }
}
