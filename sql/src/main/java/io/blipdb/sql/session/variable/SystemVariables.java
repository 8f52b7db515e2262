package io.blipdb.sql.session.variable;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableBiMap;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.codec.TaggedValues;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values of the system variables in one scope: those of a node, or those of one of its sessions. */
public final class SystemVariables {
    private static final SqlType TEXT_TYPE = SqlType.ofVarchar(1024, Collation.UTF8MB3_GENERAL_CI);
    private static final SqlType SECONDS_TYPE = SqlType.of(TypeKind.DOUBLE, 21, SqlType.MAX_TEMPORAL_SCALE);

    private static final ImmutableBiMap<SystemVariable, SystemVariable> COLLATION_VARIABLES = ImmutableBiMap.of(
            SystemVariable.CHARACTER_SET_CONNECTION, SystemVariable.COLLATION_CONNECTION,
            SystemVariable.CHARACTER_SET_DATABASE, SystemVariable.COLLATION_DATABASE,
            SystemVariable.CHARACTER_SET_SERVER, SystemVariable.COLLATION_SERVER);
    private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(Object[].class);

    /** Most transactions change these, so they belong to a session's status and not to its settings. */
    private static final Set<SystemVariable> STATUS_VARIABLES =
            EnumSet.of(SystemVariable.AUTOCOMMIT, SystemVariable.LAST_INSERT_ID, SystemVariable.IDENTITY);

    private static final List<SystemVariable> SETTING_VARIABLES = Stream.of(SystemVariable.values())
            .filter(variable -> variable.hasSessionValue() && !STATUS_VARIABLES.contains(variable))
            .toList();

    private final @Nullable Object[] values;
    private final @Nullable SystemVariables globals;
    private final Runnable changeListener;

    // Copies of the values that every statement reads, which would take ten cache lines of the array.
    private StatementSettings statementSettings;
    private boolean isAutocommitEnabled;
    private long lastInsertId;

    private SystemVariables(@Nullable SystemVariables globals, Runnable changeListener) {
        this.globals = globals;
        this.changeListener = changeListener;
        values = globals == null
                ? Stream.of(SystemVariable.values())
                        .map(SystemVariable::getDefaultValue)
                        .toArray()
                : globals.values.clone();
        VarHandle.acquireFence();
        isAutocommitEnabled = isEnabled(SystemVariable.AUTOCOMMIT);
        lastInsertId = getInteger(SystemVariable.LAST_INSERT_ID);
        statementSettings = StatementSettings.of(this);
    }

    public static SystemVariables createGlobalScope() {
        return new SystemVariables(null, () -> {});
    }

    /** {@code changeListener} runs with each change of {@link #copySettings}. */
    public SystemVariables createSessionScope(Runnable changeListener) {
        return new SystemVariables(this, changeListener);
    }

    public StatementSettings getStatementSettings() {
        return statementSettings;
    }

    public boolean isAutocommitEnabled() {
        return isAutocommitEnabled;
    }

    public long getLastInsertId() {
        return lastInsertId;
    }

    /** Returns the value that {@code SET variable = DEFAULT} assigns in this scope. */
    public @Nullable Object getDefaultValue(SystemVariable variable) {
        return globals == null ? variable.getDefaultValue() : globals.getValue(variable);
    }

    /** Stores a result of {@link SystemVariable#parseValue}, and keeps the variable that mirrors it consistent. */
    public void setValue(SystemVariable variable, @Nullable Object value) {
        storeValue(variable, value);
        switch (variable) {
            case CHARACTER_SET_CONNECTION, CHARACTER_SET_DATABASE, CHARACTER_SET_SERVER ->
                storeValue(
                        requireNonNull(COLLATION_VARIABLES.get(variable)),
                        getCharacterSet(variable).getDefaultCollation());
            case COLLATION_CONNECTION, COLLATION_DATABASE, COLLATION_SERVER ->
                storeValue(
                        requireNonNull(COLLATION_VARIABLES.inverse().get(variable)),
                        getCollation(variable).getCharacterSet());
            case MAX_JOIN_SIZE ->
                storeValue(
                        SystemVariable.SQL_BIG_SELECTS,
                        Long.valueOf(Long.MAX_VALUE).equals(value));
            case LAST_INSERT_ID -> storeValue(SystemVariable.IDENTITY, value);
            case READ_ONLY ->
                storeValue(
                        SystemVariable.SUPER_READ_ONLY,
                        isEnabled(variable) && isEnabled(SystemVariable.SUPER_READ_ONLY));
            case SUPER_READ_ONLY ->
                storeValue(SystemVariable.READ_ONLY, isEnabled(variable) || isEnabled(SystemVariable.READ_ONLY));
            case IDENTITY -> storeValue(SystemVariable.LAST_INSERT_ID, value);
            default -> {}
        }
        if (!STATUS_VARIABLES.contains(variable)) {
            statementSettings = StatementSettings.of(this);
        }
    }

    /** Returns the settings of a session that differ from the built-in defaults, which all nodes share. */
    public Map<SystemVariable, @Nullable Object> copySettings() {
        Map<SystemVariable, @Nullable Object> settings = new HashMap<>();
        for (SystemVariable variable : SETTING_VARIABLES) {
            if (!variable.getDefaultValue().equals(getValue(variable))) {
                settings.put(variable, getValue(variable));
            }
        }
        return settings;
    }

    public void restoreSettings(Map<SystemVariable, @Nullable Object> settings) {
        SETTING_VARIABLES.forEach(
                variable -> storeValue(variable, settings.getOrDefault(variable, variable.getDefaultValue())));
        statementSettings = StatementSettings.of(this);
    }

    /** Encodes each name and value as SET would receive it. */
    public static byte[] encodeSettings(Map<SystemVariable, @Nullable Object> settings) {
        List<@Nullable Object> fields = new ArrayList<>();
        settings.forEach((variable, value) -> {
            fields.add(variable.getName());
            fields.add(value == null || value instanceof Number ? value : formatValue(value));
        });
        return TaggedValues.encodeValues(fields.toArray());
    }

    public static Map<SystemVariable, @Nullable Object> decodeSettings(byte[] bytes) {
        @Nullable Object[] fields = TaggedValues.decodeValues(ByteBuffer.wrap(bytes));
        Map<SystemVariable, @Nullable Object> settings = new HashMap<>();
        for (int i = 0; i < fields.length; i += 2) {
            SystemVariable variable = SystemVariable.forName((String) requireNonNull(fields[i]));
            settings.put(variable, variable.parseValue(fields[i + 1]));
        }
        return settings;
    }

    /** Returns the collation variable of a character set variable that has one, and otherwise {@code variable}. */
    static SystemVariable getDeterminingVariable(SystemVariable variable) {
        return requireNonNullElse(COLLATION_VARIABLES.get(variable), variable);
    }

    /** Executes SET NAMES. */
    public void setNames(Collation collation) {
        setValue(SystemVariable.CHARACTER_SET_CLIENT, collation.getCharacterSet());
        setValue(SystemVariable.CHARACTER_SET_RESULTS, collation.getCharacterSet());
        setValue(SystemVariable.COLLATION_CONNECTION, collation);
    }

    public boolean isEnabled(SystemVariable variable) {
        return (Boolean) requireNonNull(getValue(variable));
    }

    public long getInteger(SystemVariable variable) {
        return (Long) requireNonNull(getValue(variable));
    }

    public double getSeconds(SystemVariable variable) {
        return (Double) requireNonNull(getValue(variable));
    }

    /** Returns utf8mb4 for a NULL {@code character_set_results}: it can carry every stored character. */
    public CharacterSet getCharacterSet(SystemVariable variable) {
        return getValue(variable) instanceof CharacterSet characterSet ? characterSet : CharacterSet.UTF8MB4;
    }

    public Collation getCollation(SystemVariable variable) {
        return (Collation) requireNonNull(getValue(variable));
    }

    public SqlMode getSqlMode() {
        return (SqlMode) requireNonNull(getValue(SystemVariable.SQL_MODE));
    }

    /** Returns the value of {@code @@variable}. */
    public TypedValue getTypedValue(SystemVariable variable) {
        return switch (getValue(variable)) {
            case null -> new TypedValue(TEXT_TYPE, null);
            case Boolean enabled -> new TypedValue(SqlType.PREDICATE, enabled ? 1L : 0L);
            case Long number -> new TypedValue(SqlType.BIGINT_UNSIGNED, number);
            case Double seconds -> new TypedValue(SECONDS_TYPE, seconds);
            default -> new TypedValue(TEXT_TYPE, getText(variable));
        };
    }

    /** Returns the value as SHOW VARIABLES prints it. */
    public String getText(SystemVariable variable) {
        return formatValue(getValue(variable));
    }

    private static String formatValue(@Nullable Object storedValue) {
        return switch (storedValue) {
            case null -> "";
            case String text -> text;
            case Boolean enabled -> enabled ? "ON" : "OFF";
            case Double seconds -> String.format(Locale.ROOT, "%.6f", seconds);
            case CharacterSet characterSet -> characterSet.getName();
            case Collation collation -> collation.getName();
            case Object value -> value.toString();
        };
    }

    /** Returns the rows of SHOW VARIABLES. */
    public SortedMap<String, String> listValues() {
        SortedMap<String, String> texts = new TreeMap<>();
        for (SystemVariable variable : SystemVariable.values()) {
            if (globals != null || variable.hasGlobalValue()) {
                texts.put(variable.getName(), getText(variable));
            }
        }
        return texts;
    }

    /** Returns the stored form, which {@link #setValue} accepts. */
    public @Nullable Object getValue(SystemVariable variable) {
        @Nullable Object[] scope = globals == null || variable.hasSessionValue() ? values : globals.values;
        return ELEMENT.getAcquire(scope, variable.ordinal());
    }

    private void storeValue(SystemVariable variable, @Nullable Object value) {
        if (!STATUS_VARIABLES.contains(variable) && !Objects.equals(value, getValue(variable))) {
            changeListener.run();
        } else if (variable == SystemVariable.AUTOCOMMIT) {
            isAutocommitEnabled = (Boolean) requireNonNull(value);
        } else if (variable == SystemVariable.LAST_INSERT_ID) {
            lastInsertId = (Long) requireNonNull(value);
        }
        ELEMENT.setRelease(values, variable.ordinal(), value);
    }
}
