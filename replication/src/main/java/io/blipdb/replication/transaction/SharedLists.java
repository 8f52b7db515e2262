package io.blipdb.replication.transaction;

import java.util.ArrayList;
import java.util.List;

/** Operations on lists that are mostly empty, and that allocate nothing then. */
final class SharedLists {
    private SharedLists() {}

    /** Returns {@code list} with {@code element}. An empty list may be immutable, and is replaced. */
    static <T> List<T> append(List<T> list, T element) {
        List<T> modifiable = list.isEmpty() ? new ArrayList<>(4) : list;
        modifiable.add(element);
        return modifiable;
    }

    /** The result may be one of the arguments. */
    static <T> List<T> concat(List<T> first, List<T> second) {
        if (first.isEmpty() || second.isEmpty()) {
            return first.isEmpty() ? second : first;
        }
        List<T> both = new ArrayList<>(first.size() + second.size());
        both.addAll(first);
        both.addAll(second);
        return both;
    }
}
