package io.blipdb.server.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class AdminClientTest {
    @Test
    void refusedConnectionNamesTheAdminAddress() throws IOException {
        // A bound socket that does not listen keeps other processes off the port.
        try (Socket socket = new Socket()) {
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
            HostAndPort address = HostAndPort.fromParts("127.0.0.1", socket.getLocalPort());
            AdminClient client = new AdminClient(address);

            assertThatThrownBy(client::fetchStatus)
                    .isInstanceOf(ConnectException.class)
                    .hasMessageContaining("admin port " + address);
            assertThatThrownBy(() -> client.postJson("/verify", "token", "request"))
                    .isInstanceOf(ConnectException.class)
                    .hasMessageContaining("admin port " + address);
        }
    }
}
