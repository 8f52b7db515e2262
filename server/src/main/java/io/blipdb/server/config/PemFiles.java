package io.blipdb.server.config;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/** Reads and writes keys and certificates. */
final class PemFiles {
    private PemFiles() {}

    static PrivateKey readKey(Path file) throws IOException {
        SecretFiles.checkOwnerOnly(file);
        return new JcaPEMKeyConverter()
                .getPrivateKey(readObjects(file, PrivateKeyInfo.class).getFirst());
    }

    static List<X509CertificateHolder> readCertificates(Path file) throws IOException {
        return readObjects(file, X509CertificateHolder.class);
    }

    static void writeKey(Path file, PrivateKey key) throws IOException {
        writeObjects(file, List.of(new JcaPKCS8Generator(key, null)));
    }

    static void writeCertificates(Path file, List<X509CertificateHolder> certificates) throws IOException {
        writeObjects(file, certificates);
    }

    private static void writeObjects(Path file, List<?> values) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            for (Object value : values) {
                writer.writeObject(value);
            }
        }
        SecretFiles.writeSecret(file, text.toString().strip());
    }

    private static <T> List<T> readObjects(Path file, Class<T> type) throws IOException {
        List<Object> values = new ArrayList<>();
        try (PEMParser parser = new PEMParser(new StringReader(Files.readString(file)))) {
            for (Object value; (value = parser.readObject()) != null; ) {
                values.add(value);
            }
        }
        if (values.isEmpty() || !values.stream().allMatch(type::isInstance)) {
            throw new IOException(file + " does not hold a PEM-encoded " + type.getSimpleName());
        }
        return values.stream().map(type::cast).toList();
    }
}
