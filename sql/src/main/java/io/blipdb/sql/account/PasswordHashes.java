package io.blipdb.sql.account;

import static io.blipdb.sql.account.AuthenticationPlugin.CACHING_SHA2_PASSWORD;
import static io.blipdb.sql.account.AuthenticationPlugin.MYSQL_NATIVE_PASSWORD;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The text of a credential in {@code IDENTIFIED WITH plugin AS 'text'}. Apart from MySQL's form for mysql_native_password,
 * it is the sealed credential, and so reveals no more than a backup does.
 */
public final class PasswordHashes {
    private static final Pattern NATIVE_HASH = Pattern.compile("\\*\\p{XDigit}{40}");
    private static final String PREFIX = "$B$";
    private static final String CONFIGURED_HASH = PREFIX + "configured";
    private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();

    /** The bounds limit what a login can cost. */
    private static final Pattern SEALED_HASH = Pattern.compile(Pattern.quote(PREFIX)
            + "(?:(?<iterations>[1-9]\\d{0,5})\\$(?<nonce>[\\w-]{27})\\$(?<salt>[\\w-]{22})\\$)?"
            + "(?<sealed>[\\w-]{22}\\$[\\w-]{43}(?:\\$[\\w-]{64,256}){1,100})");

    private PasswordHashes() {}

    /** {@code stored} must have a password. */
    public static String formatHash(Credential stored, CredentialVault vault) {
        if (stored.configured()) {
            return CONFIGURED_HASH;
        }
        return vault.openCredential(stored)
                .filter(open -> open.plugin() == MYSQL_NATIVE_PASSWORD)
                .map(open -> "*" + HexFormat.of().withUpperCase().formatHex(open.digest()))
                .orElseGet(() -> formatSealedHash(vault.sealCredential(stored)));
    }

    public static Credential parseHash(AuthenticationPlugin plugin, String hash) {
        if (plugin == MYSQL_NATIVE_PASSWORD && NATIVE_HASH.matcher(hash).matches()) {
            return Credential.ofDigest(plugin, HexFormat.of().parseHex(hash.substring(1)));
        }
        if (plugin == CACHING_SHA2_PASSWORD && hash.equals(CONFIGURED_HASH)) {
            return Credential.CONFIGURED_PLACEHOLDER;
        }
        if (plugin == CACHING_SHA2_PASSWORD && !hash.startsWith(PREFIX)) {
            throw SqlException.unsupported("IDENTIFIED WITH caching_sha2_password AS a hash that is not BlipDB's");
        }
        Matcher matcher = SEALED_HASH.matcher(hash);
        if (!matcher.matches() || (plugin == MYSQL_NATIVE_PASSWORD && matcher.group("nonce") != null)) {
            throw new SqlException(ErrorCode.PASSWORD_FORMAT);
        }
        List<byte[]> fields = Splitter.on('$')
                .splitToStream(matcher.group("sealed"))
                .map(PasswordHashes::decodeField)
                .toList();
        EncryptedDigests encrypted = matcher.group("nonce") == null
                ? null
                : new EncryptedDigests(
                        decodeField(matcher.group("nonce")),
                        decodeField(matcher.group("salt")),
                        Integer.parseInt(matcher.group("iterations")),
                        List.of());
        var sealed = new SealedSecret(fields.subList(2, fields.size()), fields.get(0), fields.get(1));
        return new Credential(plugin, new byte[0], encrypted, false, sealed);
    }

    private static String formatSealedHash(Credential credential) {
        SealedSecret sealed = requireNonNull(credential.sealed());
        EncryptedDigests encrypted = credential.encrypted();
        String parameters = encrypted == null
                ? ""
                : encrypted.iterationCount() + "$" + encodeFields(Stream.of(encrypted.nonce(), encrypted.salt())) + "$";
        return PREFIX
                + parameters
                + encodeFields(Stream.concat(Stream.of(sealed.salt(), sealed.hash()), sealed.ciphertexts().stream()));
    }

    private static String encodeFields(Stream<byte[]> fields) {
        return fields.map(ENCODING::encode).collect(joining("$"));
    }

    private static byte[] decodeField(String field) {
        if (!ENCODING.canDecode(field)) {
            throw new SqlException(ErrorCode.PASSWORD_FORMAT);
        }
        return ENCODING.decode(field);
    }
}
