package io.blipdb.mysql;

import com.google.common.base.Strings;
import io.blipdb.mysql.authentication.Challenge;
import io.blipdb.mysql.authentication.FullLogin;
import io.blipdb.mysql.authentication.LoginRequest;
import io.blipdb.mysql.packet.Capabilities;
import io.blipdb.mysql.packet.PayloadReader;
import io.blipdb.router.protocol.ChannelHandshake;
import io.blipdb.sql.account.AuthenticationPlugin;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.Login;
import io.blipdb.sql.session.PasswordProof;
import io.blipdb.sql.type.Collation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs the connection phase: greeting, optional TLS upgrade, login and plugin switch. Any failure closes the
 * connection.
 */
final class Authenticator {
    /** What the connection phase has established, and COM_CHANGE_USER depends on. */
    record Handshake(
            int capabilityFlags, boolean isEncrypted, boolean hasSentKeyRequest, byte[] nonce, Collation collation) {}

    /** utf8mb4_uca1400_ai_ci. The handshake has room only for its low byte, which is 0. */
    private static final int MARIADB_DEFAULT_COLLATION_ID = 2304;

    private final Connection connection;
    private final ConnectionOutput output;
    private final MySqlServerOptions options;
    /** The challenges after the greeting, of which this node has sent the first {@code sentStepCount}. */
    private final List<Login.Step> steps = new ArrayList<>();

    private int sentStepCount;
    private Consumer<List<Login.Step>> stepListener = _ -> {};
    private Consumer<List<Login.Step>> userChangeListener = _ -> {};
    private Challenge challenge = new Challenge();
    private Runnable onAuthenticated = () -> {};
    private Collation collation = Collation.DEFAULT;
    private boolean isEncrypted;
    private boolean isAuthenticated;
    private boolean hasSentKeyRequest;

    Authenticator(Connection connection, ConnectionOutput output, ServerResources resources) {
        this.connection = connection;
        this.output = output;
        options = resources.options();
    }

    boolean isAuthenticated() {
        return isAuthenticated;
    }

    Handshake getHandshake() {
        return new Handshake(
                getCapabilities().flags(), isEncrypted, hasSentKeyRequest, challenge.getNonce(), collation);
    }

    /** Continues a connection that another node has authenticated. */
    void restoreHandshake(Handshake handshake) {
        output.getResponses().setCapabilities(new Capabilities(handshake.capabilityFlags()));
        isEncrypted = handshake.isEncrypted();
        hasSentKeyRequest = handshake.hasSentKeyRequest();
        challenge = new Challenge(handshake.nonce());
        collation = handshake.collation();
        isAuthenticated = true;
    }

    /**
     * Precedes the greeting. The login repeats the {@code earlierSteps} of another node, whether or not this one needs
     * them, because the client may have received them. {@code listener} gets all steps before a new one is sent.
     */
    void prepareRoutedLogin(
            Challenge newChallenge, List<Login.Step> earlierSteps, Consumer<List<Login.Step>> listener) {
        challenge = newChallenge;
        restoreSteps(earlierSteps);
        stepListener = listener;
    }

    /** {@code listener} gets all steps at the start of each COM_CHANGE_USER, and before a new one is sent. */
    void setUserChangeListener(Consumer<List<Login.Step>> listener) {
        userChangeListener = listener;
    }

    /** Makes the next COM_CHANGE_USER repeat the {@code earlierSteps} of another node. */
    void restoreSteps(List<Login.Step> earlierSteps) {
        steps.clear();
        steps.addAll(earlierSteps);
    }

    void sendGreeting(Runnable authenticationListener) {
        onAuthenticated = authenticationListener;
        challenge.writeGreeting(output.getPackets(), output.getSession().getId(), getServerCapabilityFlags());
        output.sendPackets();
        connection.requestPayload(this::readHandshakeResponse);
    }

    /** Handles COM_CHANGE_USER, which answers the challenge of the greeting again. */
    void changeUser(PayloadReader reader) {
        LoginRequest request = LoginRequest.readChangeUser(reader, getCapabilities());
        isAuthenticated = false;
        stepListener = userChangeListener;
        stepListener.accept(steps);
        selectCollation(request);
        if (hasSentKeyRequest && !request.isWaitingForNonce()) {
            // Some drivers answer the most recent nonce, which was not a random one.
            repeatChallenge(
                    request, challenge.createProof(request.pluginName(), request.response()), request.pluginName());
        } else {
            startLogin(request);
        }
    }

    /** Returns false unless {@code payload} is a router's request for a channel. */
    boolean tryStartChannel(byte[] payload) {
        if (options.routerAccess() == null || isEncrypted || !ChannelHandshake.isRequest(payload)) {
            return false;
        }
        connection.expectPayload(_ -> {});
        connection.startChannel(options.routerAccess());
        return true;
    }

    private void readHandshakeResponse(byte[] payload) {
        if (tryStartChannel(payload)) {
            return;
        }
        PayloadReader reader = new PayloadReader(payload);
        Capabilities requested = new Capabilities((int) reader.readInteger(4));
        Capabilities capabilities = new Capabilities(requested.flags() & getServerCapabilityFlags());
        output.getResponses().setCapabilities(capabilities);
        if (!capabilities.contains(Capabilities.PROTOCOL_41)) {
            throw new SqlException(ErrorCode.HANDSHAKE_ERROR);
        }
        if (capabilities.contains(Capabilities.SSL) && !isEncrypted) {
            isEncrypted = true;
            connection.expectPayload(this::readHandshakeResponse);
            connection.startTls();
        } else if (options.requireTls() && !isEncrypted) {
            throw new SqlException(ErrorCode.SECURE_TRANSPORT_REQUIRED);
        } else {
            output.getSession().setMultiStatementsAllowed(capabilities.contains(Capabilities.MULTI_STATEMENTS));
            LoginRequest request = LoginRequest.readHandshakeResponse(reader, capabilities);
            // Other libraries may set the flag too, but compress only if the server has offered it.
            if (requested.contains(Capabilities.COMPRESS) && request.isPhpLibrary()) {
                throw SqlException.unsupported(
                        "the compressed protocol; connect without MYSQLI_CLIENT_COMPRESS or PDO::MYSQL_ATTR_COMPRESS");
            }
            if (request.acceptsDeclinedCursor()) {
                output.getResponses()
                        .setCapabilities(new Capabilities(capabilities.flags() | Capabilities.ACCEPTS_DECLINED_CURSOR));
            }
            connection.getDispatcher().setMariaDbBinlogProgram(request.isMariaDbBinlogProgram());
            selectCollation(request);
            startLogin(request);
        }
    }

    /** A request that names no collation keeps that of the previous login, or of the greeting. */
    private void selectCollation(LoginRequest request) {
        int id = request.collationId();
        if (id == MARIADB_DEFAULT_COLLATION_ID) {
            collation = Collation.DEFAULT;
        } else if (id != 0) {
            collation = Collation.findById(id)
                    .orElseThrow(() -> SqlException.unsupported(
                            "the client's character set or collation (id " + id + "); connect with utf8mb4"));
        }
    }

    private void startLogin(LoginRequest request) {
        if (request.isWaitingForNonce()) {
            // A plugin switch would do too, but the client answers only one, which a key request may need.
            challenge.writeNonce(output.getPackets());
            output.sendPackets();
            connection.requestPayload(response -> logIn(request, response));
        } else {
            logIn(request, request.response());
        }
    }

    private void logIn(LoginRequest request, byte[] response) {
        logIn(request, challenge.createProof(request.pluginName(), response), request.pluginName());
    }

    private void logIn(LoginRequest request, PasswordProof proof, String activePluginName) {
        if (sentStepCount < steps.size()) {
            sendNextStep(request, proof);
            return;
        }
        Login login = new Login(
                request.user(),
                proof,
                Strings.emptyToNull(request.database()),
                collation,
                getCapabilities().contains(Capabilities.INTERACTIVE),
                isEncrypted,
                request.isJdbcDriver(),
                getCapabilities().contains(Capabilities.CAN_HANDLE_EXPIRED_PASSWORDS));
        output.getSession()
                .logIn(
                        login,
                        result -> handleResult(result, request, proof, activePluginName),
                        connection::closeWithError);
    }

    private void handleResult(Login.Result result, LoginRequest request, PasswordProof proof, String activePluginName) {
        if (result instanceof Login.Accepted) {
            isAuthenticated = true;
            steps.clear();
            sentStepCount = 0;
            stepListener = _ -> {};
            Challenge.writeAcceptance(output.getPackets(), proof, activePluginName);
            output.finishWithOk();
            onAuthenticated.run();
        } else if (!getCapabilities().contains(Capabilities.PLUGIN_AUTH)) {
            connection.closeWithError(new SqlException(ErrorCode.NOT_SUPPORTED_AUTH_MODE));
        } else if (result instanceof Login.Step step) {
            steps.add(step);
            stepListener.accept(steps);
            sendNextStep(request, proof);
        }
    }

    private void sendNextStep(LoginRequest request, PasswordProof proof) {
        switch (steps.get(sentStepCount++)) {
            case Login.PluginMismatch(String pluginName) -> repeatChallenge(request, proof, pluginName);
            case Login.KeyRequest(byte[] nonce) -> {
                hasSentKeyRequest = true;
                sendChallenge(
                        request,
                        AuthenticationPlugin.CACHING_SHA2_PASSWORD.getPluginName(),
                        nonce,
                        proof::withKeyResponse);
            }
            case Login.PasswordRequest _ -> requestPassword(request, proof);
        }
    }

    private void requestPassword(LoginRequest request, PasswordProof proof) {
        // The client masks its password with the nonce that it has received last.
        byte[] nonce = sentStepCount > 1 && steps.get(sentStepCount - 2) instanceof Login.KeyRequest(byte[] keyNonce)
                ? keyNonce
                : proof.nonce();
        Consumer<byte[]> passwordHandler = password -> logIn(request, proof.withPassword(password), proof.pluginName());
        FullLogin.writePasswordRequest(output.getPackets());
        output.sendPackets();
        connection.requestPayload(payload -> {
            if (FullLogin.isPublicKeyRequest(payload)) {
                FullLogin.writePublicKey(output.getPackets());
                output.sendPackets();
                connection.requestPayload(
                        ciphertext -> passwordHandler.accept(FullLogin.decryptPassword(ciphertext, nonce)));
            } else {
                passwordHandler.accept(
                        isEncrypted ? FullLogin.readPassword(payload) : FullLogin.decryptPassword(payload, nonce));
            }
        });
    }

    private void repeatChallenge(LoginRequest request, PasswordProof proof, String pluginName) {
        sendChallenge(request, pluginName, proof.nonce(), response -> proof.withResponse(pluginName, response));
    }

    private void sendChallenge(
            LoginRequest request, String pluginName, byte[] nonce, Function<byte[], PasswordProof> proofFactory) {
        Challenge.writePluginSwitch(output.getPackets(), pluginName, nonce);
        output.sendPackets();
        connection.requestPayload(response -> logIn(request, proofFactory.apply(response), pluginName));
    }

    private Capabilities getCapabilities() {
        return output.getResponses().getCapabilities();
    }

    private int getServerCapabilityFlags() {
        return Capabilities.SUPPORTED | (options.tlsContext() == null ? 0 : Capabilities.SSL);
    }
}
