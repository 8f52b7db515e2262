package io.blipdb.binlog.source;

import com.github.shyiko.mysql.binlog.BinaryLogClient;
import com.github.shyiko.mysql.binlog.network.SSLMode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/**
 * The TLS settings of the connection to a source.
 *
 * @param authorityFile the PEM file of the trusted authorities; if empty, those of the JVM are trusted
 * @param verifiesHostName if false, the certificate is verified only against an {@code authorityFile}
 */
public record SourceTls(boolean isRequired, String authorityFile, boolean verifiesHostName) {
    public static final SourceTls DEFAULT = new SourceTls(true, "", true);

    /** The library's own sockets have only TLS 1.2, and its host name check uses reverse DNS. */
    void configureClient(BinaryLogClient client, String host) throws IOException {
        client.setSSLMode(isRequired ? SSLMode.REQUIRED : SSLMode.PREFERRED);
        SSLSocketFactory factory = !authorityFile.isEmpty()
                ? loadSocketFactory()
                : verifiesHostName
                        ? (SSLSocketFactory) SSLSocketFactory.getDefault()
                        : createSocketFactory(new UnverifyingTrustManager());
        client.setSslSocketFactory(socket -> {
            try {
                var tlsSocket = (SSLSocket) factory.createSocket(socket, host, socket.getPort(), true);
                SSLParameters parameters = tlsSocket.getSSLParameters();
                parameters.setEndpointIdentificationAlgorithm(verifiesHostName ? "HTTPS" : null);
                tlsSocket.setSSLParameters(parameters);
                return tlsSocket;
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    private SSLSocketFactory loadSocketFactory() throws IOException {
        Path file = Path.of(authorityFile);
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw new IOException("SOURCE_SSL_CA " + file + " is not a readable file");
        }
        try (InputStream input = Files.newInputStream(file)) {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (Certificate authority : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                authorities.setCertificateEntry("authority" + authorities.size(), authority);
            }
            var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trustManagers.init(authorities);
            return createSocketFactory(trustManagers.getTrustManagers());
        } catch (GeneralSecurityException _) {
            // The cause may quote the file, which need not be a certificate.
            throw new IOException("SOURCE_SSL_CA " + file + " holds no valid certificate");
        }
    }

    private static SSLSocketFactory createSocketFactory(TrustManager... trustManagers) throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trustManagers, null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException failure) {
            throw new IOException(failure);
        }
    }
}
