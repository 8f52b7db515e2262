package io.blipdb.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;

/** A complete HTTP response. */
public record Response(int statusCode, String contentType, byte[] body) {
    public static final Response NOT_FOUND = ofText(HttpURLConnection.HTTP_NOT_FOUND, "not found");
    public static final Response BAD_METHOD =
            ofText(HttpURLConnection.HTTP_BAD_METHOD, "only GET, HEAD and OPTIONS are allowed");

    /** Answers a health check, which passes unless there is a {@code failure}. */
    public static Response ofCheck(Optional<String> failure) {
        return ofText(
                failure.isPresent() ? HttpURLConnection.HTTP_UNAVAILABLE : HttpURLConnection.HTTP_OK,
                failure.orElse("ready"));
    }

    public static Response ofMetrics(PrometheusRegistry registry) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(output, registry.scrape());
        return new Response(
                HttpURLConnection.HTTP_OK, "text/plain; version=0.0.4; charset=utf-8", output.toByteArray());
    }

    static Response ofText(int statusCode, String line) {
        return new Response(statusCode, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8));
    }

    static Response ofJson(Object value) {
        return new Response(
                HttpURLConnection.HTTP_OK,
                "application/json",
                JsonMapper.shared().writeValueAsBytes(value));
    }
}
