package io.blipdb.server.backup;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;

/** AWS's environment variables. Unlike the SDK's providers, this never runs a program or contacts a metadata service. */
public final class S3Environment implements AwsCredentialsProvider {
    private static final String KEY_ID = "AWS_ACCESS_KEY_ID";
    private static final String SESSION_TOKEN = "AWS_SESSION_TOKEN";

    private final Map<String, String> variables;

    public S3Environment(Map<String, String> variables) {
        this.variables = variables;
    }

    /** Returns whether the credentials expire, and only a new process can get others. */
    public boolean hasFixedSessionToken() {
        return findVariable(KEY_ID).isPresent() && findVariable(SESSION_TOKEN).isPresent();
    }

    /** Reads a credentials file for each request, so that temporary credentials can be renewed. */
    @Override
    public AwsCredentials resolveCredentials() {
        Optional<Path> file = findVariable("AWS_SHARED_CREDENTIALS_FILE").map(Path::of);
        if (file.isEmpty() || findVariable(KEY_ID).isPresent()) {
            return createCredentials(this::findVariable, "S3 needs the environment variable ");
        }
        String profileName = findVariable("AWS_PROFILE").orElse("default");
        checkArgument(Files.isReadable(file.get()), "cannot read AWS_SHARED_CREDENTIALS_FILE %s", file.get());
        Map<String, String> properties = ProfileFile.builder()
                .content(file.get())
                .type(ProfileFile.Type.CREDENTIALS)
                .build()
                .profile(profileName)
                .map(Profile::properties)
                .orElse(Map.of());
        return createCredentials(
                name -> Optional.ofNullable(properties.get(name.toLowerCase(Locale.ROOT))),
                "the profile %s of %s lacks ".formatted(profileName, file.get()));
    }

    Optional<String> findVariable(String... names) {
        return Stream.of(names)
                .map(name -> variables.getOrDefault(name, ""))
                .filter(value -> !value.isBlank())
                .findFirst();
    }

    private static AwsCredentials createCredentials(Function<String, Optional<String>> settings, String errorPrefix) {
        Function<String, String> requiredSettings =
                name -> settings.apply(name).orElseThrow(() -> new IllegalArgumentException(errorPrefix + name));
        String keyId = requiredSettings.apply(KEY_ID);
        String secretKey = requiredSettings.apply("AWS_SECRET_ACCESS_KEY");
        return settings.apply(SESSION_TOKEN)
                .<AwsCredentials>map(token -> AwsSessionCredentials.create(keyId, secretKey, token))
                .orElseGet(() -> AwsBasicCredentials.create(keyId, secretKey));
    }
}
