package io.blipdb.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.blipdb.server.config.BackupLocation.S3Prefix;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;

/** Sends requests to a scripted HTTPS server on the loopback address. */
class S3ObjectStoreTest {
    private static final String PASSWORD = "password";
    private static final Map<String, String> KEYS =
            Map.of("AWS_ACCESS_KEY_ID", "id", "AWS_SECRET_ACCESS_KEY", "secret");

    @TempDir
    static Path directory;

    private static KeyStore keyStore;

    private final AtomicInteger requestCount = new AtomicInteger();
    private final CountDownLatch testEnd = new CountDownLatch(1);
    private HttpsServer server;

    @BeforeAll
    static void createCertificate() throws Exception {
        Path file = directory.resolve("server.p12");
        String keytool =
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
        Process process = new ProcessBuilder(
                        keytool,
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=s3",
                        "-ext",
                        "SAN=IP:127.0.0.1",
                        "-keystore",
                        file.toString(),
                        "-storepass",
                        PASSWORD)
                .start();
        assertThat(process.waitFor()).isZero();
        keyStore = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
    }

    @AfterEach
    void stopServer() {
        testEnd.countDown();
        server.stop(0);
    }

    @Test
    void uploadOfAPlatformThreadThatStallsIsRepeated() throws Exception {
        ObjectStore store = openStore(KEYS, exchange -> {
            if (requestCount.incrementAndGet() == 1) {
                Uninterruptibles.awaitUninterruptibly(testEnd);
            }
            sendStatus(exchange, 200);
        });
        var upload = new FutureTask<>(() -> {
            store.writeObject("key", new byte[16 << 20]);
            return requestCount.get();
        });

        Thread.ofPlatform().daemon().start(upload);

        assertThat(upload.get(1, TimeUnit.MINUTES)).isGreaterThan(1);
    }

    @Test
    void conditionalWriteThatConflictsIsRepeated() throws Exception {
        openStore(KEYS, exchange -> sendStatus(exchange, requestCount.incrementAndGet() == 1 ? 409 : 412))
                .writeObjectIfAbsent("key", new byte[1]);

        assertThat(requestCount).hasValueGreaterThan(1);
    }

    @Test
    void eachRequestUsesTheCurrentCredentialsOfTheFile() throws Exception {
        Path file = directory.resolve("credentials");
        String profile = "[default]\naws_access_key_id = id\naws_secret_access_key = secret\naws_session_token = ";
        List<String> tokens = new CopyOnWriteArrayList<>();
        Files.writeString(file, profile + "first");
        ObjectStore store = openStore(Map.of("AWS_SHARED_CREDENTIALS_FILE", file.toString()), exchange -> {
            tokens.add(exchange.getRequestHeaders().getFirst("X-Amz-Security-Token"));
            sendStatus(exchange, 200);
        });

        store.writeObject("key", new byte[1]);
        Files.writeString(file, profile + "second");
        store.writeObject("key", new byte[1]);

        assertThat(tokens).startsWith("first").endsWith("second");
        Files.writeString(file, "[default]\ncredential_process = false");
        assertThatThrownBy(() -> store.deleteObject("key")).hasMessageContaining("lacks AWS_ACCESS_KEY_ID");
    }

    private ObjectStore openStore(Map<String, String> credentials, HttpHandler handler) throws Exception {
        var keyManagers = KeyManagerFactory.getInstance("PKIX");
        keyManagers.init(keyStore, PASSWORD.toCharArray());
        var trustManagers = TrustManagerFactory.getInstance("PKIX");
        trustManagers.init(keyStore);
        var context = SSLContext.getInstance("TLS");
        context.init(keyManagers.getKeyManagers(), null, null);
        server = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        Map<String, String> environment = new HashMap<>(credentials);
        environment.put(
                "AWS_ENDPOINT_URL", "https://127.0.0.1:" + server.getAddress().getPort());
        return new S3ObjectStore(
                S3Prefix.parseUrl("s3://backups/shop"),
                environment,
                UrlConnectionHttpClient.builder().tlsTrustManagersProvider(trustManagers::getTrustManagers),
                Duration.ofSeconds(3));
    }

    private static void sendStatus(HttpExchange exchange, int statusCode) throws IOException {
        try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            exchange.sendResponseHeaders(statusCode, -1);
        }
    }
}
