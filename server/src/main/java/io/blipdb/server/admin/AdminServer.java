package io.blipdb.server.admin;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Throwables;
import com.google.common.io.Resources;
import com.google.common.net.HttpHeaders;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.blipdb.server.monitor.NodeMonitor;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;

/** The HTTP server on the admin port. Outside {@code /control/}, it changes nothing and exposes no row data. */
public final class AdminServer implements Closeable {
    /** HAProxy checks with OPTIONS by default. */
    private static final Set<String> READ_METHODS = Set.of("GET", "HEAD", "OPTIONS");

    static {
        // The JDK's server takes its limits only from system properties, and has none by default.
        System.setProperty("jdk.httpserver.maxConnections", "512");
        System.setProperty("sun.net.httpserver.maxReqTime", "30");
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    private final HttpServer server;
    private final NodeMonitor monitor;
    private final ControlEndpoint control;

    private AdminServer(HttpServer server, NodeMonitor monitor, ControlEndpoint control) {
        this.server = server;
        this.monitor = monitor;
        this.control = control;
    }

    public static AdminServer start(InetSocketAddress address, NodeMonitor monitor, ControlEndpoint control)
            throws IOException {
        HttpServer server;
        try {
            server = HttpServer.create(address, 0);
        } catch (IOException e) {
            throw new IOException("cannot listen for admin requests on " + address + ": " + e.getMessage(), e);
        }
        AdminServer adminServer = new AdminServer(server, monitor, control);
        server.setExecutor(Executors.newCachedThreadPool(
                Thread.ofPlatform().name("admin-http").daemon().factory()));
        server.createContext("/", adminServer::handleExchange);
        server.start();
        return adminServer;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        Response response;
        try {
            response = routeRequest(exchange);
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

    private Response routeRequest(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        if (path.startsWith(ControlEndpoint.PATH_PREFIX)) {
            return control.handleRequest(exchange);
        }
        if (!READ_METHODS.contains(exchange.getRequestMethod())) {
            return Response.ofText(HTTP_BAD_METHOD, "only GET, HEAD and OPTIONS are allowed");
        }
        return switch (path) {
            case "/ready" -> answerCheck(monitor.findReadinessFailure());
            case "/advisory" -> answerCheck(monitor.findAdvisoryFailure());
            case "/metrics" ->
                new Response(HTTP_OK, "text/plain; version=0.0.4; charset=utf-8", monitor.formatMetrics());
            case "/status" -> Response.ofJson(monitor.getStatus());
            case "/history" -> Response.ofJson(monitor.getHistory());
            // Proxies that were set up for clustercheck request the root, so the page carries the readiness code.
            case "/" ->
                loadPageFile(answerCheck(monitor.findReadinessFailure()).statusCode(), "status.html", "text/html");
            case "/status.css" -> loadPageFile(HTTP_OK, "status.css", "text/css");
            case "/status.js" -> loadPageFile(HTTP_OK, "status.js", "text/javascript");
            default -> Response.ofText(HTTP_NOT_FOUND, "not found");
        };
    }

    private static Response answerCheck(Optional<String> failure) {
        return Response.ofText(failure.isPresent() ? HTTP_UNAVAILABLE : HTTP_OK, failure.orElse("ready"));
    }

    private static Response loadPageFile(int statusCode, String name, String mediaType) throws IOException {
        return new Response(
                statusCode,
                mediaType + "; charset=utf-8",
                Resources.toByteArray(Resources.getResource(AdminServer.class, name)));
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
