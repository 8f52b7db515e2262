package io.blipdb.server.admin;

import static java.net.HttpURLConnection.HTTP_OK;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import io.blipdb.server.monitor.NodeMonitor;
import java.io.IOException;

/** The admin port of a node. Outside {@code /control/}, it changes nothing and exposes no row data. */
public record NodeEndpoint(NodeMonitor monitor, ControlEndpoint control) implements AdminServer.Endpoint {
    public NodeEndpoint {
        control.getLastBackupTime().registerMetric(monitor.getMetrics());
    }

    @Override
    public Response handleRequest(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        if (path.startsWith(ControlEndpoint.PATH_PREFIX)) {
            return control.handleRequest(exchange);
        }
        if (!AdminServer.isReadRequest(exchange)) {
            return Response.BAD_METHOD;
        }
        return switch (path) {
            case "/ready" -> Response.ofCheck(monitor.findReadinessFailure());
            case "/advisory" -> Response.ofCheck(monitor.findAdvisoryFailure());
            case "/metrics" -> Response.ofMetrics(monitor.getMetrics());
            case "/status" -> Response.ofJson(monitor.getStatus());
            case "/activity" -> Response.ofJson(monitor.getActivity());
            case "/history" -> Response.ofJson(monitor.getHistory());
            // Proxies that were set up for clustercheck request the root, so the page carries the readiness code.
            case "/" ->
                loadPageFile(Response.ofCheck(monitor.findReadinessFailure()).statusCode(), "status.html", "text/html");
            case "/status.css" -> loadPageFile(HTTP_OK, "status.css", "text/css");
            case "/status.js", "/charts.js", "/dom.js" -> loadPageFile(HTTP_OK, path.substring(1), "text/javascript");
            default -> Response.NOT_FOUND;
        };
    }

    private static Response loadPageFile(int statusCode, String name, String mediaType) throws IOException {
        return new Response(
                statusCode,
                mediaType + "; charset=utf-8",
                Resources.toByteArray(Resources.getResource(NodeEndpoint.class, name)));
    }
}
