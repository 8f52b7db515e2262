package io.blipdb.sql.session.digest;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.executor.SessionMetadata.DigestSummary;
import io.blipdb.sql.parser.LiteralRedaction;
import io.blipdb.sql.parser.ParserOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The statement digests of one node. A plan keeps its digest, so only planning computes a text. Thread-safe. */
public final class DigestTable {
    static final int MAX_DIGEST_COUNT = 2000;

    /** A full table drops the digests that were unused for this long. It exceeds the lifetime of a plan. */
    static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

    private static final int MAX_TEXT_LENGTH = 1024;
    private static final int MAX_SCANNED_LENGTH = 8 * MAX_TEXT_LENGTH;
    private static final Pattern VALUE_LIST = Pattern.compile(
            "\\((?: ?(?:-?\\?|NULL)(?: ?, ?(?:-?\\?|NULL))++ ?|(?<=\\bIN ?\\()-?\\?)\\)", Pattern.CASE_INSENSITIVE);
    private static final Pattern REPEATED_ROWS = Pattern.compile("(\\((?:[^()]|\\(\\))*+\\))(?: ?, ?\\1)++");

    private record Key(@Nullable String database, String text) {}

    private final Map<Key, StatementDigest> digests = new ConcurrentHashMap<>();
    private final StatementDigest overflow = new StatementDigest(System.nanoTime());
    private long lastEvictionNanos = System.nanoTime();

    /** Returns the digest of the statement between {@code offset} and {@code endOffset} in {@code sql}. */
    public StatementDigest getDigest(
            @Nullable String database, String sql, int offset, int endOffset, ParserOptions options, long nowNanos) {
        Key key = new Key(database, normalizeText(sql, offset, endOffset, options));
        StatementDigest digest = digests.get(key);
        return digest != null ? digest : addDigest(key, nowNanos);
    }

    /** Returns the digest of the statements that have no plan, or that did not fit in the table. */
    public StatementDigest getOverflowDigest() {
        return overflow;
    }

    public List<DigestSummary> listSummaries() {
        List<DigestSummary> summaries = new ArrayList<>();
        digests.forEach((key, digest) -> summaries.add(digest.createSummary(key.database(), key.text())));
        summaries.add(overflow.createSummary(null, null));
        return summaries.stream()
                .filter(summary -> summary.executionCount() > 0)
                .toList();
    }

    private synchronized StatementDigest addDigest(Key key, long nowNanos) {
        if (digests.size() >= MAX_DIGEST_COUNT && nowNanos - lastEvictionNanos > RETENTION_NANOS / 10) {
            lastEvictionNanos = nowNanos;
            digests.values().removeIf(digest -> nowNanos - digest.getLastSeenNanos() > RETENTION_NANOS);
        }
        return digests.size() >= MAX_DIGEST_COUNT
                ? overflow
                : digests.computeIfAbsent(key, _ -> new StatementDigest(nowNanos));
    }

    /** Replaces literals, lists of them and repeated rows, so that their number does not make another digest. */
    private static String normalizeText(String sql, int offset, int endOffset, ParserOptions options) {
        boolean isTruncated = endOffset - offset > MAX_SCANNED_LENGTH;
        String text = LiteralRedaction.redactStatement(
                sql.substring(offset, isTruncated ? offset + MAX_SCANNED_LENGTH : endOffset),
                0,
                options,
                MAX_SCANNED_LENGTH);
        if (isTruncated) {
            // The last list is incomplete, and its length depends on the lengths of the literals.
            int listStart = text.lastIndexOf('(');
            text = listStart > text.lastIndexOf(')') ? text.substring(0, listStart) : text;
            text = CharMatcher.anyOf(", .").trimTrailingFrom(text);
        }
        if (text.indexOf('(') >= 0) {
            text = REPEATED_ROWS
                    .matcher(VALUE_LIST.matcher(text).replaceAll("(...)"))
                    .replaceAll("$1 /* , ... */");
        }
        return isTruncated || text.length() > MAX_TEXT_LENGTH
                ? text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH)) + " ..."
                : text;
    }
}
