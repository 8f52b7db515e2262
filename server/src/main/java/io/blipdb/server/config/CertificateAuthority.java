package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.InetAddresses;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.bc.BcX509ExtensionUtils;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The certificate authority of one cluster. Its key stays where the configuration was generated; no node has it. */
final class CertificateAuthority {
    private static final String KEY_FILE_NAME = "ca.key";

    /** Certificates are valid from 1970 until a century from now, so that no clock error can partition the cluster. */
    private static final Instant VALID_FROM = Instant.EPOCH;

    private static final Duration VALIDITY = Duration.ofDays(36_500);
    private static final int SERIAL_NUMBER_BITS = 127;

    private final X509CertificateHolder certificate;
    private final PrivateKey key;

    private CertificateAuthority(X509CertificateHolder certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    @CanIgnoreReturnValue
    static CertificateAuthority create(Path directory) throws IOException {
        KeyPair keys = generateKeyPair();
        X500Name name = new X500Name("CN=BlipDB cluster " + SecretFiles.generateSecret());
        X509v3CertificateBuilder builder = startCertificate(name, name, keys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        X509CertificateHolder certificate = signCertificate(builder, keys.getPrivate());
        PemFiles.writeCertificates(new CredentialFiles(directory).getAuthorityFile(), List.of(certificate));
        PemFiles.writeKey(directory.resolve(KEY_FILE_NAME), keys.getPrivate());
        return new CertificateAuthority(certificate, keys.getPrivate());
    }

    static boolean existsIn(Path directory) {
        return Files.exists(directory.resolve(KEY_FILE_NAME));
    }

    /** Loads the newest of the authorities that {@code ca.pem} lists. */
    static CertificateAuthority load(Path directory) throws IOException {
        checkArgument(
                existsIn(directory),
                "%s is missing; `blipdb certificate` replaces a lost authority",
                directory.resolve(KEY_FILE_NAME));
        return new CertificateAuthority(
                PemFiles.readCertificates(new CredentialFiles(directory).getAuthorityFile())
                        .getLast(),
                PemFiles.readKey(directory.resolve(KEY_FILE_NAME)));
    }

    static void moveKey(Path sourceDirectory, Path targetDirectory) throws IOException {
        DurableFiles.movePath(sourceDirectory.resolve(KEY_FILE_NAME), targetDirectory.resolve(KEY_FILE_NAME));
    }

    X509CertificateHolder getCertificate() {
        return certificate;
    }

    /** Writes a new key and a certificate with the member's name, for peers, and its host, for SQL clients. */
    void issueCertificate(MemberConfig member, CredentialFiles files) throws IOException {
        issueCertificate("CN=" + member.name(), member.host(), files);
    }

    /** {@code subject} has the form in which the JDK prints it, which lists the most specific part first. */
    void issueCertificate(String subject, String host, CredentialFiles files) throws IOException {
        KeyPair keys = generateKeyPair();
        int hostKind = InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName;
        X509v3CertificateBuilder builder = startCertificate(
                        certificate.getSubject(), X500Name.getInstance(new X500Principal(subject).getEncoded()), keys)
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new BcX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(
                        Extension.subjectAlternativeName, false, new GeneralNames(new GeneralName(hostKind, host)));
        PemFiles.writeKey(files.getKeyFile(), keys.getPrivate());
        PemFiles.writeCertificates(files.getCertificateFile(), List.of(signCertificate(builder, key)));
    }

    private static X509v3CertificateBuilder startCertificate(X500Name issuer, X500Name subject, KeyPair keys)
            throws IOException {
        SubjectPublicKeyInfo publicKey =
                SubjectPublicKeyInfo.getInstance(keys.getPublic().getEncoded());
        BigInteger serialNumber = new BigInteger(SERIAL_NUMBER_BITS, new SecureRandom());
        return new X509v3CertificateBuilder(
                        issuer,
                        serialNumber,
                        Date.from(VALID_FROM),
                        Date.from(Instant.now().plus(VALIDITY)),
                        subject,
                        publicKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new BcX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey) {
        try {
            return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
        } catch (OperatorCreationException e) {
            throw new IllegalStateException("cannot sign with ECDSA", e);
        }
    }

    private static KeyPair generateKeyPair() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot generate a P-256 key", e);
        }
    }
}
