package io.blipdb.sql.parser;

import com.google.common.annotations.VisibleForTesting;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shapes of frequent statements without decoding or tokenizing them. A hash of the text outside its apparent literals
 * selects a {@link ShapeTemplate}, which is then matched exactly, so a wrong guess costs only time. Thread-safe.
 */
public final class ShapeCache {
    private static final int BUCKET_COUNT = 256;
    private static final int BUCKET_SIZE = 4;

    /** With the number of templates, this bounds the cache's memory. */
    private static final int MAX_KEY_LENGTH = 1024;

    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    /** One miss in this many stores its template, so that rare shapes seldom pay for one or evict a frequent one. */
    private static final int DEFAULT_MISSES_PER_ADMISSION = 16;

    private final AtomicReferenceArray<@Nullable ShapeTemplate> templates =
            new AtomicReferenceArray<>(BUCKET_COUNT * BUCKET_SIZE);
    private volatile int missesPerAdmission;

    public ShapeCache() {
        this(DEFAULT_MISSES_PER_ADMISSION);
    }

    ShapeCache(int missesPerAdmission) {
        this.missesPerAdmission = missesPerAdmission;
    }

    @VisibleForTesting
    public void admitEveryShape() {
        missesPerAdmission = 1;
    }

    /** Returns the same as {@link StatementShape#scan}. */
    public StatementShape getShape(RequestText text, int offset, ParserOptions options) {
        byte[] bytes = text.findBytes();
        if (bytes == null || offset > 0) {
            return StatementShape.scan(text.getString(), offset, options);
        }
        int hash = getHash(text, bytes);
        StatementShape shape = findShape(text, options);
        return shape != null ? shape : scanAndAdmit(text.getString(), options, hash);
    }

    /** Returns null unless a template matches all of {@code text}. */
    public @Nullable StatementShape findShape(RequestText text, ParserOptions options) {
        byte[] bytes = text.findBytes();
        if (bytes == null) {
            return null;
        }
        int hash = getHash(text, bytes);
        int firstIndex = getFirstIndex(hash);
        for (int index = firstIndex; index < firstIndex + BUCKET_SIZE; index++) {
            ShapeTemplate template = templates.get(index);
            if (template != null && template.isCandidate(hash, options)) {
                @Nullable Object[] values = template.matchText(bytes, text.getStartIndex());
                if (values != null) {
                    return StatementShape.ofMatch(text, options, template, values);
                }
            }
        }
        return null;
    }

    /** Returns a template with the hash of {@code text}, which may not match it, or null. */
    public @Nullable ShapeTemplate guessTemplate(RequestText text) {
        byte[] bytes = text.findBytes();
        if (bytes == null) {
            return null;
        }
        int hash = getHash(text, bytes);
        int firstIndex = getFirstIndex(hash);
        for (int index = firstIndex; index < firstIndex + BUCKET_SIZE; index++) {
            ShapeTemplate template = templates.get(index);
            if (template != null && template.hasHash(hash)) {
                return template;
            }
        }
        return null;
    }

    private StatementShape scanAndAdmit(String sql, ParserOptions options, int hash) {
        StatementShape shape = StatementShape.scan(sql, 0, options);
        ThreadLocalRandom random = ThreadLocalRandom.current();
        ShapeTemplate template =
                random.nextInt(missesPerAdmission) == 0 ? ShapeTemplate.of(hash, shape, sql, options) : null;
        if (template != null && template.getTextLength() <= MAX_KEY_LENGTH) {
            templates.set(getFirstIndex(hash) + random.nextInt(BUCKET_SIZE), template);
        }
        return shape;
    }

    private static int getFirstIndex(int hash) {
        return (hash & (BUCKET_COUNT - 1)) * BUCKET_SIZE;
    }

    private static int getHash(RequestText text, byte[] bytes) {
        int hash = text.getShapeHash();
        if (hash == 0) {
            hash = hashOutsideLiterals(bytes, text.getStartIndex());
            text.setShapeHash(hash);
        }
        return hash;
    }

    /** Omits single-quoted text, and digits that do not continue a name. The length of a decimal is part of its type. */
    private static int hashOutsideLiterals(byte[] text, int startIndex) {
        long hash = 0;
        int index = startIndex;
        for (int hashedBytes = 0; index >= 0 && index < text.length && hashedBytes < MAX_KEY_LENGTH; ) {
            long word = ByteSearch.readWord(text, index);
            long mask = ByteSearch.matchRange(word, '0', 10) | ByteSearch.matchRange(word, '\'', 1);
            long bitsBeforeMatch = (Long.lowestOneBit(mask) >>> (Byte.SIZE - 1)) - 1;
            hash = Long.rotateLeft((hash + (word & bitsBeforeMatch)) * HASH_MULTIPLIER, Integer.SIZE);
            index += ByteSearch.countUnmatchedBytes(mask);
            hashedBytes += Math.max(1, ByteSearch.countUnmatchedBytes(mask));
            if (mask != 0 && text[index] == '\'') {
                index = ByteSearch.findStringEnd(text, index, true);
            } else if (mask != 0) {
                int firstIndex = index;
                byte previous = index > startIndex ? text[index - 1] : 0;
                for (; index < text.length && Lexer.isDigit((char) text[index]); index++) {
                    hash = previous >= 'A' ? 31 * hash + text[index] : hash;
                }
                hash += previous == '.' || (index < text.length && text[index] == '.') ? index - firstIndex : 0;
            }
        }
        return (int) hash;
    }
}
