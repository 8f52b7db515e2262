package io.blipdb.server.config;

import io.blipdb.group.transport.tcp.PeerTls;
import io.blipdb.router.protocol.ChannelHandshake;
import java.io.IOException;
import java.nio.file.Path;

/** The credentials of a disposable node and its router. They have an authority of their own, which no cluster trusts. */
public record ScratchCredentials(PeerTls nodeTls, PeerTls routerTls) {
    /** Writes the files to {@code directory}, which must exist. */
    public static ScratchCredentials generate(Path directory, String nodeName, String host) throws IOException {
        var authority = CertificateAuthority.create(directory);
        var nodeFiles = new CredentialFiles(directory);
        var routerFiles = CredentialFiles.ofRouter(directory);
        authority.issueCertificate("CN=" + nodeName, host, nodeFiles);
        authority.issueCertificate(ChannelHandshake.formatRouterSubject(nodeName), host, routerFiles);
        return new ScratchCredentials(nodeFiles.loadMutualTls(), routerFiles.loadMutualTls());
    }
}
