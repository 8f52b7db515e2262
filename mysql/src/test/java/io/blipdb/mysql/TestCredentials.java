package io.blipdb.mysql;

import io.blipdb.router.protocol.ChannelHandshake;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;

/** TLS contexts with certificates of one authority. */
final class TestCredentials {
    private final X509Bundle authority = new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();

    TestCredentials() throws Exception {}

    SslContext createClientFacingContext() throws Exception {
        return SslContextBuilder.forServer(issueCertificate("CN=localhost").toKeyManagerFactory())
                .build();
    }

    SslContext createNodeContext(String nodeName) throws Exception {
        return SslContextBuilder.forServer(issueCertificate("CN=" + nodeName).toKeyManagerFactory())
                .trustManager(authority.getCertificate())
                .clientAuth(ClientAuth.REQUIRE)
                .build();
    }

    SslContext createRouterContext(String routerName) throws Exception {
        return createDialingContext(ChannelHandshake.formatRouterSubject(routerName));
    }

    SslContext createDialingContext(String subject) throws Exception {
        return SslContextBuilder.forClient()
                .keyManager(issueCertificate(subject).toKeyManagerFactory())
                .trustManager(authority.getCertificate())
                .endpointIdentificationAlgorithm(null)
                .build();
    }

    private X509Bundle issueCertificate(String subject) throws Exception {
        return new CertificateBuilder().subject(subject).buildIssuedBy(authority);
    }
}
