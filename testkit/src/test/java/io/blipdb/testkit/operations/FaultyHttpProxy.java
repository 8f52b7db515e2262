package io.blipdb.testkit.operations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Forwards one request for each connection to a local port, with its signed headers unchanged, or injects a fault. */
final class FaultyHttpProxy implements AutoCloseable {
    enum Fault {
        NONE,
        THROTTLE,
        /** The server executes the request, and the client gets all but the last bytes of the response. */
        TRUNCATE_RESPONSE,
        /** The client gets headers without a length, and the connection closes. */
        DROP_BODY
    }

    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)\r\ncontent-length: (\\d+)");
    private static final String SLOW_DOWN =
            "<Error><Code>SlowDown</Code><Message>Reduce the request rate.</Message></Error>";
    private static final int TRUNCATED_BYTES = 10;

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final int serverPort;
    private final Function<String, Fault> faultSelector;

    /** {@code faultSelector} gets the request line, such as {@code PUT /bucket/key HTTP/1.1}, and may block. */
    FaultyHttpProxy(int serverPort, Function<String, Fault> faultSelector) throws IOException {
        this.serverPort = serverPort;
        this.faultSelector = faultSelector;
        Thread.startVirtualThread(this::serveConnection);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void serveConnection() {
        try (Socket client = listener.accept()) {
            Thread.startVirtualThread(this::serveConnection);
            String head = readHead(client.getInputStream());
            if (head.contains("100-continue")) {
                client.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
            }
            Matcher length = CONTENT_LENGTH.matcher(head);
            byte[] body = client.getInputStream().readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
            byte[] response =
                    switch (faultSelector.apply(head.lines().findFirst().orElseThrow())) {
                        case NONE -> forwardRequest(head, body);
                        case THROTTLE ->
                            "HTTP/1.1 503 Slow Down\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                                    .formatted(SLOW_DOWN.length(), SLOW_DOWN)
                                    .getBytes(ISO_8859_1);
                        case DROP_BODY -> "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n".getBytes(ISO_8859_1);
                        case TRUNCATE_RESPONSE -> {
                            byte[] complete = forwardRequest(head, body);
                            yield Arrays.copyOf(complete, complete.length - TRUNCATED_BYTES);
                        }
                    };
            client.getOutputStream().write(response);
        } catch (IOException _) {
            // The proxy was closed, or the client was killed.
        }
    }

    private byte[] forwardRequest(String head, byte[] body) throws IOException {
        try (var server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
            server.getOutputStream()
                    .write(head.replace("Connection: keep-alive", "Connection: close")
                            .getBytes(ISO_8859_1));
            server.getOutputStream().write(body);
            return server.getInputStream().readAllBytes();
        }
    }

    private static String readHead(InputStream input) throws IOException {
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            int character = input.read();
            if (character < 0) {
                throw new IOException("the request is incomplete");
            }
            head.append((char) character);
        }
        return head.toString();
    }
}
