package io.blipdb.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.HttpURLConnection;
import tools.jackson.databind.json.JsonMapper;

/** A complete HTTP response. */
record Response(int statusCode, String contentType, byte[] body) {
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
