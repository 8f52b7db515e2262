package io.blipdb.server.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.crypto.tink.AccessesPartialKey;
import com.google.crypto.tink.Aead;
import com.google.crypto.tink.InsecureSecretKeyAccess;
import com.google.crypto.tink.KeysetHandle;
import com.google.crypto.tink.RegistryConfiguration;
import com.google.crypto.tink.aead.AeadConfig;
import com.google.crypto.tink.aead.AesGcmKey;
import com.google.crypto.tink.aead.AesGcmParameters;
import com.google.crypto.tink.subtle.Random;
import com.google.crypto.tink.util.SecretBytes;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.crypto.generators.SCrypt;

/**
 * Reads and writes objects with AES-256-GCM. An object's key is its associated data, so no object can replace another.
 * The plain object {@value #HEADER_KEY} has the format version, scrypt's salt, and a value that tests a passphrase.
 */
public final class EncryptedObjects {
    public static final String ARCHIVE_PREFIX = "archive/";

    static final String HEADER_KEY = "blipdb-repository";

    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;
    static final int OVERHEAD_BYTES = NONCE_BYTES + TAG_BYTES;

    private static final int KEY_BYTES = 32;
    private static final int SALT_BYTES = 16;

    /** With this block size, scrypt takes 128 MiB. */
    private static final int SCRYPT_COST = 1 << 17;

    private static final int SCRYPT_BLOCK_SIZE = 8;
    private static final Pattern HEADER = Pattern.compile("format 1 salt ([0-9a-f]{32}) check ([0-9a-f]{64})\n");

    private final ObjectStore store;
    private final byte[] header;
    private final Aead cipher;

    private EncryptedObjects(ObjectStore store, byte[] header, Function<String, byte[]> keysBySalt) throws IOException {
        this.store = store;
        this.header = header;
        Matcher matcher = HEADER.matcher(new String(header, ISO_8859_1));
        checkArgument(matcher.matches(), "%s/%s is damaged, or has the format of a later release", store, HEADER_KEY);
        byte[] secret = keysBySalt.apply(matcher.group(1));
        checkArgument(
                computeCheckValue(secret).equals(matcher.group(2)),
                "the passphrase is wrong for %s, or its object %s was changed",
                store,
                HEADER_KEY);
        try {
            cipher = createCipher(secret);
        } catch (GeneralSecurityException failure) {
            throw new IOException("AES-GCM is unavailable: " + failure.getMessage(), failure);
        }
    }

    /** Throws unless {@code store} holds backups with this passphrase. */
    public static EncryptedObjects openExisting(ObjectStore store, String passphrase) throws IOException {
        return openExisting(store, salt -> deriveKey(passphrase, salt));
    }

    private static EncryptedObjects openExisting(ObjectStore store, Function<String, byte[]> keysBySalt)
            throws IOException {
        Optional<byte[]> header = store.readObject(HEADER_KEY);
        checkArgument(header.isPresent(), "%s holds no backups, or its object %s is missing", store, HEADER_KEY);
        return new EncryptedObjects(store, header.get(), keysBySalt);
    }

    /** Sets the passphrase of {@code store} if it has never held a backup or an archive. */
    public static EncryptedObjects openOrInitialize(ObjectStore store, String passphrase) throws IOException {
        Map<String, byte[]> keys = new HashMap<>();
        Function<String, byte[]> keysBySalt = salt -> keys.computeIfAbsent(salt, _ -> deriveKey(passphrase, salt));
        if (store.readObject(HEADER_KEY).isEmpty()
                && BackupCatalog.listNames(store).isEmpty()
                && !store.hasObjects(ARCHIVE_PREFIX)) {
            String salt = HexFormat.of().formatHex(Random.randBytes(SALT_BYTES));
            String header = "format 1 salt %s check %s\n".formatted(salt, computeCheckValue(keysBySalt.apply(salt)));
            store.writeObjectIfAbsent(HEADER_KEY, header.getBytes(ISO_8859_1));
        }
        return openExisting(store, keysBySalt);
    }

    public ObjectStore getStore() {
        return store;
    }

    public boolean isHeaderUnchanged() throws IOException {
        return Arrays.equals(header, store.readObject(HEADER_KEY).orElse(null));
    }

    public void checkHeaderUnchanged() throws IOException {
        if (!isHeaderUnchanged()) {
            throw new IOException(
                    "%s/%s was deleted or replaced during an upload; take a new backup".formatted(store, HEADER_KEY));
        }
    }

    public void writeObject(String key, byte[] content) throws IOException {
        try {
            store.writeObject(key, cipher.encrypt(content, key.getBytes(UTF_8)));
        } catch (GeneralSecurityException failure) {
            throw new IOException("cannot encrypt " + key + ": " + failure.getMessage(), failure);
        }
    }

    /** Throws {@link DamagedObjectException} if the object is missing, or is not what was written. */
    public byte[] readObject(String key) throws IOException {
        byte[] ciphertext =
                store.readObject(key).orElseThrow(() -> new DamagedObjectException(store, key, "is missing"));
        try {
            return cipher.decrypt(ciphertext, key.getBytes(UTF_8));
        } catch (GeneralSecurityException _) {
            throw new DamagedObjectException(store, key, "was truncated or changed");
        }
    }

    private static byte[] deriveKey(String passphrase, String salt) {
        byte[] encoded = Normalizer.normalize(passphrase, Normalizer.Form.NFC).getBytes(UTF_8);
        return SCrypt.generate(
                encoded, HexFormat.of().parseHex(salt), SCRYPT_COST, SCRYPT_BLOCK_SIZE, 1, 2 * KEY_BYTES);
    }

    /** The first half of {@code secret} encrypts, and the second half tests the passphrase. */
    private static String computeCheckValue(byte[] secret) {
        return Hashing.sha256().hashBytes(secret, KEY_BYTES, KEY_BYTES).toString();
    }

    @AccessesPartialKey
    private static Aead createCipher(byte[] secret) throws GeneralSecurityException {
        AeadConfig.register();
        AesGcmKey key = AesGcmKey.builder()
                .setParameters(AesGcmParameters.builder()
                        .setKeySizeBytes(KEY_BYTES)
                        .setIvSizeBytes(NONCE_BYTES)
                        .setTagSizeBytes(TAG_BYTES)
                        .setVariant(AesGcmParameters.Variant.NO_PREFIX)
                        .build())
                .setKeyBytes(SecretBytes.copyFrom(Arrays.copyOf(secret, KEY_BYTES), InsecureSecretKeyAccess.get()))
                .build();
        return KeysetHandle.newBuilder()
                .addEntry(KeysetHandle.importKey(key).withRandomId().makePrimary())
                .build()
                .getPrimitive(RegistryConfiguration.get(), Aead.class);
    }
}
