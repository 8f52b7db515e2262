package io.blipdb.testkit.differential;

import io.blipdb.mysql.RouterAccess;
import io.blipdb.replication.channel.ChannelService;
import io.blipdb.router.net.RouterOptions;
import io.blipdb.router.net.RouterServer;
import io.blipdb.router.protocol.ChannelHandshake;
import io.blipdb.router.protocol.NodeAddress;
import io.blipdb.router.protocol.NodeDirectory;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** The credentials and the router of an {@link EmbeddedServer}. */
final class EmbeddedRouter {
    private static final String NODE_NAME = "embedded";

    private final X509Bundle nodeCertificate = createCertificate("CN=" + NODE_NAME);
    private final X509Bundle routerCertificate = createCertificate(ChannelHandshake.formatRouterSubject("router"));

    EmbeddedRouter() throws Exception {}

    RouterAccess createAccess(ChannelService channels) throws Exception {
        return new RouterAccess(
                createNodeContext()
                        .trustManager(routerCertificate.getCertificate())
                        .clientAuth(ClientAuth.REQUIRE)
                        .build(),
                channels);
    }

    /** The router holds a client's login until it has a channel. */
    RouterServer startRouter(int nodePort) throws Exception {
        return RouterServer.start(new RouterOptions(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                "zone",
                List.of(new NodeAddress(NODE_NAME, "zone", "127.0.0.1", nodePort)),
                1,
                16,
                64 << 20,
                createNodeContext().build(),
                SslContextBuilder.forClient()
                        .keyManager(routerCertificate.toKeyManagerFactory())
                        .trustManager(nodeCertificate.getCertificate())
                        .endpointIdentificationAlgorithm(null)
                        .build(),
                NodeDirectory.DEFAULT_POOL));
    }

    private SslContextBuilder createNodeContext() throws Exception {
        return SslContextBuilder.forServer(nodeCertificate.toKeyManagerFactory());
    }

    private static X509Bundle createCertificate(String subject) throws Exception {
        return new CertificateBuilder()
                .subject(subject)
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }
}
