package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Parses every path that comes from a command line or a configuration file. */
public final class LocalPaths {
    /** Matches {@code -}, {@code s3://bucket} and {@code user@host:/path}, which are also valid relative paths. */
    private static final Pattern STREAM_OR_URL = Pattern.compile("-|[^/]+:/.*", Pattern.DOTALL);

    private LocalPaths() {}

    /** Throws {@link IllegalArgumentException} if {@code text} names a standard stream or a remote location. */
    public static Path parsePath(String text) {
        checkArgument(
                !STREAM_OR_URL.matcher(text).matches(),
                "expected a path in the local file system, got '%s'; URLs and standard streams are not supported."
                        + " For a local path with that name, write './%s'",
                text,
                text);
        return Path.of(text);
    }
}
