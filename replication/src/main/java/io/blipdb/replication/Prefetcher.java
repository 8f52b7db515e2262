package io.blipdb.replication;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Loads objects into the CPU's cache. With thousands of connections, each request finds the objects of its own out of the
 * cache, and reaches them through one another, so that their misses follow each other. Read from one array, they
 * overlap. See {@code journal/query-batches.md}.
 */
public final class Prefetcher {
    private static final int REFERENCES_PER_CACHE_LINE = 8;

    /** An opaque read hides the element's class from the compiler, which would otherwise omit the load of its header. */
    private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(Object[].class);

    private Prefetcher() {}

    public static void loadObjects(@Nullable Object... objects) {
        for (int index = 0; index < objects.length; index++) {
            // Java has no prefetch instruction, and the compiler removes a load whose result is unused.
            if (ELEMENT.getOpaque(objects, index) instanceof Prefetcher) {
                throw new AssertionError("Prefetcher has no instances");
            }
        }
    }

    /** Loads the result of {@code selector} for each of {@code elements}. */
    public static <T> void loadSelected(List<T> elements, Function<T, @Nullable Object> selector) {
        @Nullable Object[] selected = new Object[elements.size()];
        for (int index = 0; index < selected.length; index++) {
            selected[index] = selector.apply(elements.get(index));
        }
        loadObjects(selected);
    }

    /** Loads each cache line of {@code array}, but none of its elements' objects. */
    @SuppressWarnings("ReferenceEquality")
    public static void loadArray(@Nullable Object[] array) {
        for (int index = array.length - 1; index > 0; index -= REFERENCES_PER_CACHE_LINE) {
            if (array[index] == array) {
                throw new AssertionError("The array contains itself");
            }
        }
    }
}
