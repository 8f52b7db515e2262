package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the argument of a backup command names. */
public sealed interface BackupLocation {
    /** One backup in the local file system. */
    record Directory(Path path) implements BackupLocation {}

    /** A series of backups. {@code prefix} has no leading or trailing slash. */
    record S3Prefix(String bucket, String prefix) implements BackupLocation {
        /** Servers and proxies normalize empty segments, {@code .} and {@code ..}, so none is accepted. */
        private static final Pattern URL = Pattern.compile("s3://([a-z0-9][a-z0-9.-]{2,62})((?:/\\w[\\w.=-]*)+)/?");

        public static S3Prefix parseUrl(String text) {
            Matcher matcher = URL.matcher(text);
            checkArgument(
                    matcher.matches(),
                    "expected s3://BUCKET/PREFIX, got '%s'; each segment of PREFIX has letters, digits and '_',"
                            + " and after its first character also '.', '=' and '-'",
                    text);
            return new S3Prefix(matcher.group(1), matcher.group(2).substring(1));
        }

        @Override
        public String toString() {
            return "s3://" + bucket + "/" + prefix;
        }
    }

    /** Throws {@link IllegalArgumentException} for a standard stream, and for a URL that is no S3 prefix. */
    static BackupLocation parseLocation(String text) {
        return text.startsWith("s3://") ? S3Prefix.parseUrl(text) : new Directory(LocalPaths.parsePath(text));
    }
}
