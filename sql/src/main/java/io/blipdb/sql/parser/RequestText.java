package io.blipdb.sql.parser;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import org.jspecify.annotations.Nullable;

/**
 * The text of a request. It is decoded only on demand, because a {@link ShapeTemplate} matches the received bytes.
 * Thread-safe.
 */
public final class RequestText {
    /** A longer text is not matched, and is decoded at once. */
    private static final int MAX_ENCODED_BYTES = 32 * 1024;

    private final int startIndex;
    private final int maxLength;
    private final boolean isClientEncoded;

    /** The bytes, until the string replaces them, so that a transaction's record retains only one of the two. */
    private Object content;

    /** What {@link ShapeCache} has computed from the bytes, or 0. */
    private int shapeHash;

    private RequestText(Object content, int startIndex, int maxLength, boolean isClientEncoded) {
        this.isClientEncoded = isClientEncoded;
        this.content = content;
        this.startIndex = startIndex;
        this.maxLength = maxLength;
    }

    /**
     * Takes over a client's {@code bytes} from {@code startIndex} on. The text and its offsets are those of {@link
     * SqlText#decode}, whatever the client's character set, which any statement of the request can change.
     */
    public static RequestText ofBytes(byte[] bytes, int startIndex) {
        int sizeBytes = bytes.length - startIndex;
        if (sizeBytes > MAX_ENCODED_BYTES) {
            String sql = SqlText.decode(bytes, startIndex, sizeBytes);
            return new RequestText(sql, 0, sql.length(), true);
        }
        return new RequestText(bytes, startIndex, sizeBytes, true);
    }

    public static RequestText of(String sql) {
        return sql.length() <= MAX_ENCODED_BYTES && CharMatcher.ascii().matchesAllOf(sql)
                ? ofBytes(sql.getBytes(ISO_8859_1), 0)
                : ofDecoded(sql);
    }

    /** Wraps a text that no template needs to match. */
    public static RequestText ofDecoded(String sql) {
        return new RequestText(sql, 0, sql.length(), false);
    }

    /** Returns whether {@link ClientText#transcode} may change a statement for a connection with these settings. */
    public boolean needsTranscoding(CharacterSet clientSet, Collation connectionCollation) {
        return ClientText.mayNeedTranscoding(clientSet, connectionCollation.getCharacterSet()) && mayNeedTranscoding();
    }

    /** Returns whether each statement has yet to pass {@link ClientText#transcode}, and may be changed by it. */
    private boolean mayNeedTranscoding() {
        if (isClientEncoded && content instanceof byte[] bytes) {
            for (int index = startIndex; index < bytes.length; index++) {
                if (bytes[index] < 0) {
                    return true;
                }
            }
            return false;
        }
        return isClientEncoded;
    }

    public String getString() {
        Object current = content;
        if (current instanceof byte[] bytes) {
            current = SqlText.decode(bytes, startIndex, bytes.length - startIndex);
            content = current;
        }
        return (String) current;
    }

    /** Returns an upper bound of the length of {@link #getString}. */
    public int getMaxLength() {
        return maxLength;
    }

    /** Returns the array whose end is the text, or null once that is decoded. */
    byte @Nullable [] findBytes() {
        return content instanceof byte[] bytes ? bytes : null;
    }

    int getStartIndex() {
        return startIndex;
    }

    int getShapeHash() {
        return shapeHash;
    }

    void setShapeHash(int hash) {
        shapeHash = hash;
    }
}
