package io.blipdb.sql.account;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** A queue whose keys take turns. The elements of one key keep their order. Thread-safe. */
final class RoundRobinQueue<K, E> {
    /** Has no empty value. */
    private final SequencedMap<K, SequencedSet<E>> elementsByKey = new LinkedHashMap<>();

    synchronized void addElement(K key, E element) {
        elementsByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(element);
    }

    synchronized void removeElement(K key, E element) {
        SequencedSet<E> elements = elementsByKey.get(key);
        if (elements != null && elements.remove(element) && elements.isEmpty()) {
            elementsByKey.remove(key);
        }
    }

    /** Returns null if the queue is empty. */
    synchronized @Nullable E pollElement() {
        Map.Entry<K, SequencedSet<E>> first = elementsByKey.pollFirstEntry();
        if (first == null) {
            return null;
        }
        E element = first.getValue().removeFirst();
        if (!first.getValue().isEmpty()) {
            elementsByKey.putLast(first.getKey(), first.getValue());
        }
        return element;
    }

    synchronized List<E> listElements() {
        return elementsByKey.values().stream().flatMap(SequencedSet::stream).toList();
    }
}
