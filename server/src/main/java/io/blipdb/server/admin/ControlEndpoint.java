package io.blipdb.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import com.google.common.net.HttpHeaders;
import com.sun.net.httpserver.HttpExchange;
import io.blipdb.server.archive.BacklogGuard;
import io.blipdb.server.backup.LastBackupTime;
import io.blipdb.server.config.SecretFiles;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Optional;
import tools.jackson.databind.json.JsonMapper;

/**
 * Serves {@link NodeControl} to whoever can read the token in the node's data directory. Such a caller runs on the
 * node's machine, so the token never crosses the network, and it changes at every start.
 */
public final class ControlEndpoint {
    static final String PATH_PREFIX = "/control/";
    static final String MEMBERS_PATH = PATH_PREFIX + "members";
    static final String LEARNER_REMOVAL_PATH = PATH_PREFIX + "learner-removal";
    static final String DISK_CONFIRMATION_PATH = PATH_PREFIX + "disk-confirmation";
    static final String FOUNDING_PERMIT_PATH = PATH_PREFIX + "founding-permit";
    static final String BACKUP_PATH = PATH_PREFIX + "backup";
    static final String ARCHIVE_GAP_PATH = PATH_PREFIX + "archive-gap";
    static final String CHECKSUMS_PATH = PATH_PREFIX + "checksums";
    static final String TABLES_PATH = PATH_PREFIX + "tables";
    static final String VALUE_PATH = PATH_PREFIX + "value";
    static final String ROOT_ACCOUNT_PATH = PATH_PREFIX + "root-account";
    static final String TOKEN_FILE_NAME = "control-token";

    private static final int MAX_REQUEST_BYTES = 128 << 10;

    private final NodeControl control;
    private final BacklogGuard backlogGuard;
    private final LastBackupTime lastBackupTime;
    private final byte[] expectedAuthorization;

    public ControlEndpoint(NodeControl control, BacklogGuard backlogGuard, Path dataDirectory) throws IOException {
        this.control = control;
        this.backlogGuard = backlogGuard;
        lastBackupTime = new LastBackupTime(dataDirectory);
        String token = SecretFiles.generateSecret();
        SecretFiles.writeSecret(dataDirectory.resolve(TOKEN_FILE_NAME), token);
        expectedAuthorization = ("Bearer " + token).getBytes(UTF_8);
    }

    LastBackupTime getLastBackupTime() {
        return lastBackupTime;
    }

    Response handleRequest(HttpExchange exchange) throws IOException {
        String authorization = exchange.getRequestHeaders().getFirst(HttpHeaders.AUTHORIZATION);
        if (authorization == null || !MessageDigest.isEqual(expectedAuthorization, authorization.getBytes(UTF_8))) {
            return Response.ofText(HttpURLConnection.HTTP_FORBIDDEN, "the control token is missing or wrong");
        }
        return switch (exchange.getRequestURI().getPath()) {
            case MEMBERS_PATH ->
                Response.ofJson(control.changeMembers(readRequest(exchange, NodeControl.MemberChange.class)));
            case LEARNER_REMOVAL_PATH -> {
                control.removeLearner(readRequest(exchange, String.class));
                yield Response.ofText(HttpURLConnection.HTTP_OK, "removed");
            }
            case DISK_CONFIRMATION_PATH -> {
                control.confirmDisk();
                yield Response.ofText(HttpURLConnection.HTTP_OK, "confirmed");
            }
            case FOUNDING_PERMIT_PATH -> {
                control.permitFounding();
                yield Response.ofText(HttpURLConnection.HTTP_OK, "permitted");
            }
            case BACKUP_PATH -> Response.ofJson(control.createBackup(Path.of(readRequest(exchange, String.class))));
            case ARCHIVE_GAP_PATH -> Response.ofJson(backlogGuard.acceptGap());
            case CHECKSUMS_PATH -> {
                // The server's request timeout runs until the body is consumed.
                exchange.getRequestBody().close();
                yield Response.ofJson(control.computeChecksums());
            }
            case TABLES_PATH -> Response.ofJson(control.listTableRecords());
            case VALUE_PATH ->
                Response.ofJson(Optional.ofNullable(control.readValue(readRequest(exchange, byte[].class))));
            case ROOT_ACCOUNT_PATH -> {
                control.resetRootAccount(readRequest(exchange, String.class));
                yield Response.ofText(HttpURLConnection.HTTP_OK, "committed");
            }
            default -> Response.ofText(HttpURLConnection.HTTP_NOT_FOUND, "unknown control operation");
        };
    }

    private static <T> T readRequest(HttpExchange exchange, Class<T> type) {
        return JsonMapper.shared().readValue(ByteStreams.limit(exchange.getRequestBody(), MAX_REQUEST_BYTES), type);
    }
}
