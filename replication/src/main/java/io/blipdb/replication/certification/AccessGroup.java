package io.blipdb.replication.certification;

import com.google.common.primitives.ImmutableIntArray;
import io.blipdb.replication.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The accesses of one kind that a large writeset has in one keyspace. A span is a range of that kind with all keys and columns of
 * some accesses, so a search can skip those whose span does not match.
 *
 * @param blockSpans the span of each BLOCK_ACCESS_COUNT consecutive accesses
 * @param offsets the positions of the accesses in the payload
 */
record AccessGroup(Access span, List<Access> blockSpans, ImmutableIntArray offsets) {
    private static final int BLOCK_ACCESS_COUNT = 512;

    @Nullable
    Access findAccess(Predicate<Access> spanPredicate, Predicate<Access> predicate, IntFunction<Access> decoder) {
        if (!spanPredicate.test(span)) {
            return null;
        }
        for (int blockIndex = 0; blockIndex < blockSpans.size(); blockIndex++) {
            if (!spanPredicate.test(blockSpans.get(blockIndex))) {
                continue;
            }
            int endIndex = Math.min((blockIndex + 1) * BLOCK_ACCESS_COUNT, offsets.length());
            for (int index = blockIndex * BLOCK_ACCESS_COUNT; index < endIndex; index++) {
                Access access = decoder.apply(offsets.get(index));
                if (predicate.test(access)) {
                    return access;
                }
            }
        }
        return null;
    }

    static final class Builder {
        private final ImmutableIntArray.Builder offsets = ImmutableIntArray.builder();
        private final List<Span> blockSpans = new ArrayList<>();
        private int accessCount;

        void addAccess(Access access, int offset) {
            if (accessCount++ % BLOCK_ACCESS_COUNT == 0) {
                blockSpans.add(new Span(access));
            }
            blockSpans.getLast().addAccess(access);
            offsets.add(offset);
        }

        AccessGroup build() {
            List<Access> spans = blockSpans.stream().map(Span::toAccess).toList();
            var whole = new Span(spans.getFirst());
            spans.forEach(whole::addAccess);
            return new AccessGroup(whole.toAccess(), spans, offsets.build());
        }
    }

    private static final class Span {
        private final AccessKind kind;
        private byte[] from;

        /** The greatest key or range end. */
        private byte[] last;

        private boolean isLastIncluded;
        private long columnMask;

        Span(Access first) {
            kind = first.kind();
            from = first.key();
            last = first.key();
        }

        void addAccess(Access access) {
            columnMask |= access.columnMask();
            if (Arrays.compareUnsigned(access.key(), from) < 0) {
                from = access.key();
            }
            byte[] end = access.end();
            int order = Arrays.compareUnsigned(end == null ? access.key() : end, last);
            if (order > 0 || (order == 0 && end == null)) {
                last = end == null ? access.key() : end;
                isLastIncluded = end == null;
            }
        }

        Access toAccess() {
            return new Access(kind, from, isLastIncluded ? Keys.getSuccessor(last) : last, columnMask);
        }
    }
}
