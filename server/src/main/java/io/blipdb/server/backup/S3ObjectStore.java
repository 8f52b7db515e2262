package io.blipdb.server.backup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.ByteStreams;
import io.blipdb.server.config.BackupLocation.S3Prefix;
import io.blipdb.storage.Directories.FileOperation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import javax.xml.stream.XMLStreamException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** An {@link ObjectStore} in S3. It contacts its endpoint alone, and never an instance metadata service. */
public final class S3ObjectStore implements ObjectStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(S3ObjectStore.class);
    private static final int MAX_ATTEMPT_COUNT = 10;

    /** Bounds a stalled upload, to which the socket's read timeout does not apply. */
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(5);

    /** The size of the manifest of a 10 TB store. */
    private static final int MAX_OBJECT_BYTES = 128 << 20;

    private final S3Prefix location;
    private final S3Client client;
    private final AtomicBoolean isVersioningReported = new AtomicBoolean();

    /** Takes the endpoint, region and credentials from AWS's variables in {@code environment}. */
    public S3ObjectStore(S3Prefix location, Map<String, String> environment) {
        this(location, environment, UrlConnectionHttpClient.builder(), ATTEMPT_TIMEOUT);
    }

    S3ObjectStore(
            S3Prefix location,
            Map<String, String> environment,
            UrlConnectionHttpClient.Builder httpClient,
            Duration attemptTimeout) {
        this.location = location;
        var settings = new S3Environment(environment);
        // Missing credentials are an error before the first request.
        var _ = settings.resolveCredentials();
        S3ClientBuilder builder = S3Client.builder()
                .httpClientBuilder(httpClient)
                .defaultsMode(DefaultsMode.STANDARD)
                .credentialsProvider(settings)
                .region(settings.findVariable("AWS_REGION", "AWS_DEFAULT_REGION")
                        .map(Region::of)
                        .orElse(Region.US_EAST_1))
                // Many S3 servers lack checksum trailers. Content-MD5 protects uploads, and decryption downloads.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .overrideConfiguration(overrides -> overrides
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallAttemptTimeout(attemptTimeout)
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                .circuitBreakerEnabled(false)
                                // The SDK reports a connection that closes within a listing as an XML error.
                                .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)
                                // Amazon answers concurrent conditional writes with 409, and asks for a retry.
                                .retryOnException(failure -> failure instanceof S3Exception error
                                        && error.statusCode() == HttpURLConnection.HTTP_CONFLICT)
                                .build()));
        settings.findVariable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL").ifPresent(url -> {
            checkArgument(url.matches("https?://.+"), "expected an HTTP or HTTPS URL as the endpoint, got '%s'", url);
            builder.endpointOverride(URI.create(url)).forcePathStyle(true);
        });
        client = builder.build();
    }

    @Override
    public void writeObject(String key, byte[] content) throws IOException {
        var _ = executeRequest(
                "write", key, () -> client.putObject(prepareWrite(key, content).build(), wrapBody(content)));
    }

    @Override
    public void writeObjectIfAbsent(String key, byte[] content) throws IOException {
        var _ = executeRequest("write", key, () -> {
            try {
                client.putObject(prepareWrite(key, content).ifNoneMatch("*").build(), wrapBody(content));
            } catch (S3Exception failure) {
                if (failure.statusCode() != HttpURLConnection.HTTP_PRECON_FAILED) {
                    throw failure;
                }
            }
            return key;
        });
    }

    @Override
    public Optional<byte[]> readObject(String key) throws IOException {
        return executeRequest("read", key, () -> {
            try {
                return Optional.of(client.getObject(
                        request -> request.bucket(location.bucket()).key(resolveKey(key)), S3ObjectStore::readBody));
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            }
        });
    }

    @Override
    public void scanObjects(String keyPrefix, Visitor visitor) throws IOException {
        Iterator<ListObjectsV2Response> pages = client.listObjectsV2Paginator(
                        request -> request.bucket(location.bucket()).prefix(resolveKey(keyPrefix)))
                .iterator();
        boolean isComplete = false;
        while (pages.hasNext()) {
            ListObjectsV2Response page = executeRequest("list", keyPrefix, pages::next);
            for (S3Object object : page.contents()) {
                String key = object.key().substring(resolveKey("").length());
                if (!visitor.visitObject(key, new Metadata(object.size(), object.eTag()))) {
                    return;
                }
            }
            // The SDK takes a response without a body for an empty last page.
            isComplete = Objects.equals(page.isTruncated(), false);
        }
        if (!isComplete) {
            throw new IOException("the listing of %s/%s is incomplete".formatted(location, keyPrefix));
        }
    }

    @Override
    public void deleteObject(String key) throws IOException {
        DeleteObjectResponse response = executeRequest(
                "delete",
                key,
                () -> client.deleteObject(
                        request -> request.bucket(location.bucket()).key(resolveKey(key))));
        if (Objects.equals(response.deleteMarker(), true) && !isVersioningReported.getAndSet(true)) {
            LOGGER.warn(
                    "The bucket of {} is versioned, so deleted objects keep their space until a lifecycle rule expires"
                            + " noncurrent versions and delete markers",
                    location);
        }
    }

    @Override
    public String toString() {
        return location.toString();
    }

    private String resolveKey(String key) {
        return location.prefix() + "/" + key;
    }

    private PutObjectRequest.Builder prepareWrite(String key, byte[] content) {
        return PutObjectRequest.builder()
                .bucket(location.bucket())
                .key(resolveKey(key))
                .contentMD5(Md5Utils.md5AsBase64(content));
    }

    private static RequestBody wrapBody(byte[] content) {
        return RequestBody.fromContentProvider(
                () -> new ByteArrayInputStream(content), content.length, "application/octet-stream");
    }

    /** A longer object than {@link #MAX_OBJECT_BYTES} is truncated, and so fails authentication. */
    private static byte[] readBody(GetObjectResponse response, InputStream body) {
        byte[] content = new byte[(int) Math.min(Objects.requireNonNull(response.contentLength()), MAX_OBJECT_BYTES)];
        try {
            ByteStreams.readFully(body, content);
        } catch (IOException failure) {
            throw RetryableException.create("the response is incomplete: " + failure.getMessage(), failure);
        }
        return content;
    }

    /** The attempt timeout interrupts the request's thread, which ends a blocked TLS write only if that thread is virtual. */
    private <T> T executeRequest(String verb, String key, FileOperation<T> request) throws IOException {
        var result = new AtomicReference<T>();
        ParallelTasks.processAll(List.of(request), operation -> {
            try {
                result.set(operation.execute());
            } catch (SdkException | UncheckedIOException | IllegalArgumentException failure) {
                throw new IOException(
                        "cannot %s %s/%s: %s".formatted(verb, location, key, failure.getMessage()), failure);
            }
        });
        return Objects.requireNonNull(result.get());
    }
}
