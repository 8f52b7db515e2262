package io.blipdb.group.state;

import io.blipdb.group.GroupEvent;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Passes events to the host, and suppresses a warning that repeats. */
public final class EventSink {
    private static final int MAX_REMEMBERED_WARNINGS = 256;

    private final Consumer<GroupEvent> consumer;
    private final Set<String> warnings = new HashSet<>();

    EventSink(Consumer<GroupEvent> consumer) {
        this.consumer = consumer;
    }

    public void emit(GroupEvent.Kind kind, String message) {
        if (warnings.size() == MAX_REMEMBERED_WARNINGS) {
            warnings.clear();
        }
        if (kind != GroupEvent.Kind.WARNING || warnings.add(message)) {
            consumer.accept(new GroupEvent(kind, message));
        }
    }
}
