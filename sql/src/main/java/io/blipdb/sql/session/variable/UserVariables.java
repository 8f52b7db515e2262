package io.blipdb.sql.session.variable;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.convert.TextFormat;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.Collections;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/**
 * The {@code @variables} of a session. Assignments can be undone, because the server may execute a statement such as
 * {@code SELECT @n := @n + 1 FROM t} several times before it answers.
 */
public final class UserVariables {
    /** Starts the names of the variables that hold other state of the session. */
    public static final String HIDDEN_PREFIX = "\0";

    private static final int MAX_NAME_LENGTH = 64;
    private static final int ENTRY_OVERHEAD_BYTES = 256;
    private static final long MAX_TOTAL_BYTES = Math.min(128L << 20, SessionMemory.PROCESS_LIMIT_BYTES / 2);

    private final Map<String, TypedValue> values = new HashMap<>();
    private Map<String, TypedValue> valuesBeforeStatement = Collections.emptyMap();
    private final SessionMemory memory = new SessionMemory();
    private final Runnable changeListener;

    /** {@code changeListener} runs with each assignment. */
    public UserVariables(Runnable changeListener) {
        this.changeListener = changeListener;
    }

    /** Returns {@link TypedValue#NULL} only for a variable that was never assigned. */
    public TypedValue getValue(String name) {
        return values.getOrDefault(name.toLowerCase(Locale.ROOT), TypedValue.NULL);
    }

    public void setValue(String name, TypedValue value) {
        if (name.length() > MAX_NAME_LENGTH) {
            throw new SqlException(ErrorCode.ILLEGAL_USER_VAR, name);
        }
        TypedValue previousValue = getValue(name);
        TypedValue newValue = value.type().kind() == TypeKind.NULL ? createNull(previousValue.type()) : value;
        checkCapacity(estimateBytes(newValue) - estimateBytes(previousValue));
        String key = name.toLowerCase(Locale.ROOT);
        if (valuesBeforeStatement.isEmpty()) {
            valuesBeforeStatement = new HashMap<>();
        }
        valuesBeforeStatement.putIfAbsent(key, previousValue);
        storeValue(key, exposeAllDigits(newValue));
    }

    /** As in MySQL, a bare NULL leaves a variable its {@code previousType}, but makes a new or DECIMAL one binary. */
    private static TypedValue createNull(SqlType previousType) {
        boolean isBinary = previousType.kind() == TypeKind.NULL || previousType.kind() == TypeKind.DECIMAL;
        return new TypedValue(isBinary ? SqlType.LONGBLOB : previousType, null);
    }

    /** Returns the text of each variable that is not NULL. */
    public Map<String, String> listValues(ZoneId timeZone) {
        return Maps.transformValues(
                Maps.filterEntries(
                        values,
                        entry -> !entry.getKey().startsWith(HIDDEN_PREFIX)
                                && entry.getValue().value() != null),
                value -> TextFormat.formatValue(value.type(), requireNonNull(value.value()), timeZone));
    }

    public void commitAssignments() {
        if (!valuesBeforeStatement.isEmpty()) {
            valuesBeforeStatement = Collections.emptyMap();
        }
    }

    public void undoAssignments() {
        valuesBeforeStatement.forEach(this::storeValue);
        commitAssignments();
    }

    public long getSizeBytes() {
        return memory.getUsedBytes();
    }

    public Map<String, TypedValue> copyValues() {
        return Map.copyOf(values);
    }

    /** Replaces all variables with a result of {@link #copyValues}. */
    public void restoreValues(Map<String, TypedValue> copiedValues) {
        clear();
        copiedValues.forEach(this::storeValue);
    }

    /** Removes all variables and returns their memory. */
    public void clear() {
        changeListener.run();
        values.clear();
        commitAssignments();
        memory.releaseAll();
    }

    private void checkCapacity(long additionalBytes) {
        boolean exceedsSessionLimit = memory.getUsedBytes() + additionalBytes > MAX_TOTAL_BYTES;
        if (exceedsSessionLimit || !memory.canHold(additionalBytes)) {
            throw new SqlException(
                    ErrorCode.CAPACITY_EXCEEDED,
                    exceedsSessionLimit ? MAX_TOTAL_BYTES : SessionMemory.PROCESS_LIMIT_BYTES,
                    exceedsSessionLimit ? "user variables" : "user variables and temporary tables of all connections",
                    "Set unused variables to NULL.");
        }
    }

    /** A variable shows the digits that a quotient carries beyond the scale of its type. */
    private static TypedValue exposeAllDigits(TypedValue value) {
        if (!(value.value() instanceof BigDecimal number)) {
            return value;
        }
        int scale = Math.clamp(number.scale(), 0, SqlType.MAX_DECIMAL_SCALE);
        return new TypedValue(
                SqlType.ofDecimal(SqlType.MAX_DECIMAL_PRECISION, scale), number.setScale(scale, RoundingMode.HALF_UP));
    }

    private void storeValue(String key, TypedValue value) {
        changeListener.run();
        TypedValue previousValue = value.equals(TypedValue.NULL) ? values.remove(key) : values.put(key, value);
        memory.addUsage(estimateBytes(value) - estimateBytes(requireNonNullElse(previousValue, TypedValue.NULL)));
    }

    private static long estimateBytes(TypedValue value) {
        return value.equals(TypedValue.NULL) ? 0 : ENTRY_OVERHEAD_BYTES + Values.estimateSizeBytes(value.value());
    }
}
