package io.blipdb.sql.session.plan;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;

/** The heap of a syntax tree, which is many times the size of its text. */
public final class SyntaxSize {
    private static final long BYTES_PER_TOKEN = 64;

    private SyntaxSize() {}

    /** Returns a new account that holds the memory for a tree of {@code tokenCount} tokens, or throws error 1041. */
    public static MemoryAccount reserveTree(long tokenCount) {
        var memory = new MemoryAccount();
        if (!memory.tryReserve(tokenCount * BYTES_PER_TOKEN)) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES,
                    "a statement of " + tokenCount + " tokens needs more memory than is free; split it");
        }
        return memory;
    }

    /** Counts words and symbols, including those within literals and comments. */
    static int estimateTokenCount(String text) {
        int tokenCount = 0;
        boolean isInWord = false;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            boolean isWordPart = character == '_' || Character.isLetterOrDigit(character);
            tokenCount += (isWordPart ? !isInWord : character > ' ') ? 1 : 0;
            isInWord = isWordPart;
        }
        return tokenCount;
    }
}
