package io.blipdb.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.blipdb.server.monitor.NodeStatus;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import tools.jackson.databind.json.JsonMapper;

/** Calls the admin port of one node. */
public final class AdminClient {
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(3);

    private final HostAndPort address;

    public AdminClient(HostAndPort address) {
        this.address = address;
    }

    /** Returns the body of a successful response; otherwise throws with the body as the message. */
    public String fetchText(String path) throws IOException {
        HttpURLConnection connection = openConnection(path, QUERY_TIMEOUT);
        connectSocket(connection);
        return readResponse(connection);
    }

    public NodeStatus fetchStatus() throws IOException {
        return JsonMapper.shared().readValue(fetchText("/status"), NodeStatus.class);
    }

    /** Posts {@code request} as JSON and waits without a timeout, since a backup may take hours. */
    String postJson(String path, String token, Object request) throws IOException {
        byte[] body = JsonMapper.shared().writeValueAsBytes(request);
        HttpURLConnection connection = openConnection(path, Duration.ZERO);
        connection.setRequestProperty("Authorization", "Bearer " + token);
        connection.setDoOutput(true);
        connection.setFixedLengthStreamingMode(body.length);
        connectSocket(connection);
        connection.getOutputStream().write(body);
        return readResponse(connection);
    }

    private HttpURLConnection openConnection(String path, Duration readTimeout) throws IOException {
        HttpURLConnection connection = (HttpURLConnection)
                URI.create("http://" + address + path).toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout((int) QUERY_TIMEOUT.toMillis());
        connection.setReadTimeout((int) readTimeout.toMillis());
        return connection;
    }

    private void connectSocket(HttpURLConnection connection) throws IOException {
        try {
            connection.connect();
        } catch (ConnectException failure) {
            throw new ConnectException("cannot connect to the admin port %s (%s); its process may still be starting"
                    .formatted(address, failure.getMessage()));
        }
    }

    private static String readResponse(HttpURLConnection connection) throws IOException {
        boolean isSuccess = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
        try (InputStream input = isSuccess ? connection.getInputStream() : connection.getErrorStream()) {
            String body = input == null ? "" : new String(input.readAllBytes(), UTF_8);
            if (!isSuccess) {
                throw new IOException(body.strip());
            }
            return body;
        }
    }
}
