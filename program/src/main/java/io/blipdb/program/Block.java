package io.blipdb.program;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The names that one BEGIN ... END declares, while it is being compiled. They hide those of its {@code parent}. */
final class Block<S> implements VariableNames {
    record Cursor<S>(int index, S query) {}

    private final @Nullable Block<S> parent;
    private final Map<String, Integer> slots = new HashMap<>();
    private final Map<String, ConditionFilter> conditions = new HashMap<>();
    private final Map<String, Cursor<S>> cursors = new HashMap<>();

    Block(@Nullable Block<S> parent) {
        this.parent = parent;
    }

    /** Like the other {@code tryAdd} methods, returns false if this block already declares {@code name}. */
    boolean tryAddVariable(String name, int slot) {
        return slots.putIfAbsent(normalizeName(name), slot) == null;
    }

    boolean tryAddCondition(String name, ConditionFilter filter) {
        return conditions.putIfAbsent(normalizeName(name), filter) == null;
    }

    boolean tryAddCursor(String name, Cursor<S> cursor) {
        return cursors.putIfAbsent(normalizeName(name), cursor) == null;
    }

    @Override
    public @Nullable Integer findSlot(String name) {
        return findDeclaration(name, block -> block.slots);
    }

    @Nullable
    ConditionFilter findCondition(String name) {
        return findDeclaration(name, block -> block.conditions);
    }

    @Nullable
    Cursor<S> findCursor(String name) {
        return findDeclaration(name, block -> block.cursors);
    }

    private <T> @Nullable T findDeclaration(String name, Function<Block<S>, Map<String, T>> namespace) {
        T declaration = namespace.apply(this).get(normalizeName(name));
        return declaration != null || parent == null ? declaration : parent.findDeclaration(name, namespace);
    }

    private static String normalizeName(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
