package io.blipdb.sql.parser;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shapes of frequent statements without tokenizing them. A hash of the text outside its apparent literals
 * selects a {@link ShapeTemplate}, which is then matched exactly, so a wrong guess costs only time. Thread-safe.
 */
public final class ShapeCache {
    private static final int BUCKET_COUNT = 256;
    private static final int BUCKET_SIZE = 4;

    /** With the number of templates, this bounds the cache's memory. */
    private static final int MAX_KEY_LENGTH = 1024;

    /** One miss in this many stores its template, so that rare shapes seldom pay for one or evict a frequent one. */
    private static final int DEFAULT_MISSES_PER_ADMISSION = 16;

    private final AtomicReferenceArray<@Nullable ShapeTemplate> templates =
            new AtomicReferenceArray<>(BUCKET_COUNT * BUCKET_SIZE);
    private final int missesPerAdmission;

    public ShapeCache() {
        this(DEFAULT_MISSES_PER_ADMISSION);
    }

    ShapeCache(int missesPerAdmission) {
        this.missesPerAdmission = missesPerAdmission;
    }

    /** Returns the same as {@link StatementShape#scan}. */
    public StatementShape getShape(String sql, int offset, ParserOptions options) {
        if (offset > 0) {
            return StatementShape.scan(sql, offset, options);
        }
        int hash = hashOutsideLiterals(sql);
        int firstIndex = ((hash ^ (hash >>> 16)) & (BUCKET_COUNT - 1)) * BUCKET_SIZE;
        for (int index = firstIndex; index < firstIndex + BUCKET_SIZE; index++) {
            ShapeTemplate template = templates.get(index);
            if (template != null
                    && template.hash() == hash
                    && template.options().equals(options)) {
                StatementShape shape = template.matchText(sql);
                if (shape != null) {
                    return shape;
                }
            }
        }
        StatementShape shape = StatementShape.scan(sql, 0, options);
        ThreadLocalRandom random = ThreadLocalRandom.current();
        ShapeTemplate template =
                random.nextInt(missesPerAdmission) == 0 ? ShapeTemplate.of(hash, shape, sql, options) : null;
        if (template != null && template.getTextLength() <= MAX_KEY_LENGTH) {
            templates.set(firstIndex + random.nextInt(BUCKET_SIZE), template);
        }
        return shape;
    }

    /** Omits single-quoted text, and digits that do not continue a name. */
    private static int hashOutsideLiterals(String sql) {
        int hash = 0;
        boolean isInName = false;
        for (int index = 0, count = 0; index < sql.length() && count < MAX_KEY_LENGTH; index++, count++) {
            char character = sql.charAt(index);
            if (character == '\'') {
                index = findClosingQuote(sql, index);
            } else if (!Lexer.isDigit(character)) {
                hash = 31 * hash + character;
                isInName = character >= 'A';
            } else if (isInName) {
                hash = 31 * hash + character;
            }
        }
        return hash;
    }

    private static int findClosingQuote(String sql, int openingIndex) {
        int index = openingIndex;
        do {
            index = sql.indexOf('\'', index + 1);
        } while (index > 0 && sql.charAt(index - 1) == '\\');
        return index < 0 ? sql.length() : index;
    }
}
