package io.blipdb.sql.session.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.Savepoint;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.variable.SessionMemory;
import io.blipdb.sql.type.Collation;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The savepoints of a session's transaction, from the oldest to the latest. */
final class NamedSavepoints {
    private static final int MAX_COUNT = 100_000;
    private static final int OVERHEAD_BYTES = 160;
    private static final SequencedMap<String, Savepoint> NO_SAVEPOINTS = Collections.emptySortedMap();

    private final SessionMemory memory = new SessionMemory();
    private SequencedMap<String, Savepoint> savepointsByKey = NO_SAVEPOINTS;

    boolean isEmpty() {
        return savepointsByKey.isEmpty();
    }

    /** Replaces an earlier savepoint of {@code name}. */
    void addSavepoint(String name, Savepoint savepoint) {
        if (savepointsByKey.size() >= MAX_COUNT) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES, "a transaction can have at most " + MAX_COUNT + " savepoints");
        }
        String key = createKey(name);
        if (!savepointsByKey.containsKey(key) && !memory.tryAddUsage(estimateSizeBytes(key))) {
            throw new SqlException(ErrorCode.OUT_OF_RESOURCES, "the memory of sessions has no room for a savepoint");
        }
        if (isEmpty()) {
            savepointsByKey = new LinkedHashMap<>();
        }
        savepointsByKey.putLast(key, savepoint);
    }

    /** Returns the savepoint of {@code name}, which is then the latest, or throws error 1305. */
    @CanIgnoreReturnValue
    Savepoint removeSavepointsAfter(String name) {
        String key = createKey(name);
        Savepoint savepoint = savepointsByKey.get(key);
        if (savepoint == null) {
            throw new SqlException(ErrorCode.SP_DOES_NOT_EXIST, "SAVEPOINT", name);
        }
        while (!savepointsByKey.sequencedKeySet().getLast().equals(key)) {
            removeLast();
        }
        return savepoint;
    }

    void releaseSavepoint(String name) {
        removeSavepointsAfter(name);
        removeLast();
    }

    void clear() {
        if (!isEmpty()) {
            memory.releaseAll();
            savepointsByKey = NO_SAVEPOINTS;
        }
    }

    private void removeLast() {
        memory.addUsage(-estimateSizeBytes(savepointsByKey.sequencedKeySet().removeLast()));
    }

    /** As in MySQL, names ignore case and accents. The suffix keeps trailing spaces significant. */
    private static String createKey(String name) {
        return new String(Collation.UTF8MB3_GENERAL_CI.createSortKey(name + "."), ISO_8859_1);
    }

    private static long estimateSizeBytes(String key) {
        return OVERHEAD_BYTES + 2L * key.length();
    }
}
