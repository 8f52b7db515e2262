package io.blipdb.testkit.operations;

import io.blipdb.server.local.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A SeaweedFS process on the loopback interface, which checks signatures and has one bucket. */
final class S3Server implements AutoCloseable {
    static final String BUCKET = "backups";

    private static final String KEY_ID = "test-key";
    private static final String SECRET_KEY = "test-secret";

    private final Process process;
    private final int port = FreePorts.findPort();

    S3Server(Path directory) throws IOException {
        Files.createDirectories(directory);
        var builder = new ProcessBuilder(
                Operator.HOME.resolve("build/tools/seaweedfs/bin/weed").toString(),
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=32",
                "-volume.minFreeSpace=100MiB",
                "-filer.localSocket=filer.sock",
                "-s3",
                "-s3.localSocket=s3.sock",
                "-s3.port.iceberg=0",
                "-s3.port=" + port);
        for (String option : List.of(
                "master.port",
                "master.port.grpc",
                "volume.port",
                "volume.port.grpc",
                "filer.port",
                "filer.port.grpc",
                "s3.port.grpc")) {
            builder.command().add("-" + option + "=" + FreePorts.findPort());
        }
        builder.environment().putAll(getEnvironment(port));
        process = builder.directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("server.log").toFile())
                .start();
    }

    int getPort() {
        return port;
    }

    /** Returns AWS's variables for this server, or for a proxy in front of it. */
    static Map<String, String> getEnvironment(int endpointPort) {
        return Map.of(
                "AWS_ENDPOINT_URL_S3",
                formatEndpoint(endpointPort),
                "AWS_ACCESS_KEY_ID",
                KEY_ID,
                "AWS_SECRET_ACCESS_KEY",
                SECRET_KEY,
                "AWS_REGION",
                "us-east-1",
                "AWS_EC2_METADATA_DISABLED",
                "true");
    }

    void createBucket() throws Exception {
        try (S3Client client = S3Client.builder()
                .endpointOverride(URI.create(formatEndpoint(port)))
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY_ID, SECRET_KEY)))
                .build()) {
            Operator.waitUntil("the S3 server answers", () -> {
                try {
                    return client.listBuckets().hasBuckets();
                } catch (SdkException _) {
                    return false;
                }
            });
            client.createBucket(request -> request.bucket(BUCKET));
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private static String formatEndpoint(int port) {
        return "http://127.0.0.1:" + port;
    }
}
