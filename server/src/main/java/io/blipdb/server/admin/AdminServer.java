package io.blipdb.server.admin;

import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import com.google.common.net.HttpHeaders;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.Executors;

/** The HTTP server on the admin port of a node or router. */
public final class AdminServer implements Closeable {
    /** Answers the requests of one kind of process. */
    public interface Endpoint {
        Response handleRequest(HttpExchange exchange) throws IOException;
    }

    static {
        // The JDK's server takes its limits only from system properties, and has none by default.
        System.setProperty("jdk.httpserver.maxConnections", "512");
        System.setProperty("sun.net.httpserver.maxReqTime", "30");
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    private final HttpServer server;
    private final Endpoint endpoint;

    private AdminServer(HttpServer server, Endpoint endpoint) {
        this.server = server;
        this.endpoint = endpoint;
    }

    public static AdminServer start(InetSocketAddress address, Endpoint endpoint) throws IOException {
        HttpServer server;
        try {
            server = HttpServer.create(address, 0);
        } catch (IOException e) {
            throw new IOException("cannot listen for admin requests on " + address + ": " + e.getMessage(), e);
        }
        AdminServer adminServer = new AdminServer(server, endpoint);
        server.setExecutor(Executors.newCachedThreadPool(
                Thread.ofPlatform().name("admin-http").daemon().factory()));
        server.createContext("/", adminServer::handleExchange);
        server.start();
        return adminServer;
    }

    /** HAProxy checks with OPTIONS by default. */
    public static boolean isReadRequest(HttpExchange exchange) {
        return Set.of("GET", "HEAD", "OPTIONS").contains(exchange.getRequestMethod());
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        Response response;
        try {
            response = endpoint.handleRequest(exchange);
        } catch (IOException | RuntimeException e) {
            Throwable cause = Throwables.getRootCause(e);
            response = Response.ofText(
                    HTTP_INTERNAL_ERROR,
                    cause instanceof IOException
                            ? cause.toString()
                            : requireNonNullElse(cause.getMessage(), cause.toString()));
        }
        try (exchange) {
            sendResponse(exchange, response);
        }
    }

    private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
        Headers headers = exchange.getResponseHeaders();
        headers.set(HttpHeaders.CONTENT_TYPE, response.contentType());
        headers.set(HttpHeaders.CACHE_CONTROL, "no-store");
        headers.set(HttpHeaders.CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:");
        headers.set(HttpHeaders.X_CONTENT_TYPE_OPTIONS, "nosniff");
        if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.sendResponseHeaders(response.statusCode(), -1);
        } else {
            exchange.sendResponseHeaders(response.statusCode(), response.body().length);
            exchange.getResponseBody().write(response.body());
        }
    }
}
