package io.blipdb.group.transport.tcp;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/**
 * Mutual TLS under the cluster's own certificate authority. A certificate is checked against the member's name, not its
 * host, so a member can change its address.
 */
public record PeerTls(SslContext clientContext, SslContext serverContext) {
    private static final String PROTOCOL = "TLSv1.3";

    /** Loads PEM files. Netty uses BoringSSL where its native library loads, and the JDK's engine elsewhere. */
    public static PeerTls load(Path authorityFile, Path certificateFile, Path keyFile) throws SSLException {
        SslContext clientContext = SslContextBuilder.forClient()
                .keyManager(certificateFile.toFile(), keyFile.toFile())
                .trustManager(authorityFile.toFile())
                .endpointIdentificationAlgorithm(null)
                .protocols(PROTOCOL)
                .build();
        SslContext serverContext = SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
                .trustManager(authorityFile.toFile())
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(PROTOCOL)
                .build();
        return new PeerTls(clientContext, serverContext);
    }
}
