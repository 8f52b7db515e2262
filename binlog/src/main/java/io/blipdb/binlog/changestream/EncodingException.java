package io.blipdb.binlog.changestream;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A failure that depends on the data alone, and would therefore stop every node, and again after each restart. */
final class EncodingException extends RuntimeException {
    private static final long serialVersionUID = 1;

    EncodingException(String subject, RuntimeException cause) {
        super(subject + " cannot be encoded", cause);
    }

    /** Calls {@code encoder} for the commit at {@code seqno}. It must use neither the store, the writeset nor a file. */
    static <T extends @Nullable Object> T callEncoder(long seqno, Supplier<T> encoder) {
        try {
            return encoder.get();
        } catch (RuntimeException failure) {
            throw new EncodingException("The commit at seqno " + seqno, failure);
        }
    }

    /** Like {@link #callEncoder}, without a result. */
    static void runEncoder(long seqno, Runnable encoder) {
        var _ = callEncoder(seqno, () -> {
            encoder.run();
            return true;
        });
    }
}
