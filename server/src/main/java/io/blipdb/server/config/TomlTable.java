package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Typed access to a TOML table. Every error names the key, and no value is coerced. */
final class TomlTable {
    private static final Pattern QUANTITY = Pattern.compile("(\\d{1,9}) ?([A-Za-z]+)");
    private static final ImmutableMap<String, Long> MILLIS_BY_UNIT =
            ImmutableMap.of("ms", 1L, "s", 1000L, "min", 60_000L);
    private static final ImmutableMap<String, Long> BYTES_BY_UNIT =
            ImmutableMap.of("MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);

    private final JsonNode table;

    TomlTable(JsonNode table, List<String> knownKeys) {
        this.table = table;
        for (String key : table.propertyNames()) {
            checkArgument(knownKeys.contains(key), "unknown key '%s'; the keys of this table are %s", key, knownKeys);
        }
    }

    String getString(String key) {
        checkArgument(table.has(key), "missing key '%s'", key);
        checkArgument(table.path(key).isString(), "%s must be a quoted string, got %s", key, table.path(key));
        return table.path(key).stringValue();
    }

    String getString(String key, String defaultValue) {
        return table.has(key) ? getString(key) : defaultValue;
    }

    /** Returns the path under {@code key}, relative to the directory of {@code configFile}. */
    Optional<Path> findPath(String key, Path configFile) {
        return findValue(key, LocalPaths::parsePath).map(configFile::resolveSibling);
    }

    /** Like {@link #findPath}, but also accepts a prefix in S3. */
    Optional<BackupLocation> findLocation(String key, Path configFile) {
        return findValue(key, BackupLocation::parseLocation)
                .map(location -> location instanceof BackupLocation.Directory(Path path)
                        ? new BackupLocation.Directory(configFile.resolveSibling(path))
                        : location);
    }

    private <T> Optional<T> findValue(String key, Function<String, T> parser) {
        Optional<String> text = table.has(key) ? Optional.of(getString(key)) : Optional.empty();
        try {
            return text.map(parser);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(key + ": " + e.getMessage(), e);
        }
    }

    boolean getBoolean(String key) {
        checkArgument(
                !table.has(key) || table.path(key).isBoolean(),
                "%s must be true or false, got %s",
                key,
                table.path(key));
        return table.has(key) && table.path(key).booleanValue();
    }

    OptionalInt getInteger(String key, int min, int max) {
        if (!table.has(key)) {
            return OptionalInt.empty();
        }
        JsonNode value = table.path(key);
        checkArgument(
                value.isIntegralNumber()
                        && value.canConvertToInt()
                        && value.intValue() >= min
                        && value.intValue() <= max,
                "%s must be an integer from %s to %s, got %s",
                key,
                min,
                max,
                value);
        return OptionalInt.of(value.intValue());
    }

    Duration getDuration(String key, String min, Duration defaultValue) {
        return Duration.ofMillis(getQuantity(key, min, MILLIS_BY_UNIT).orElse(defaultValue.toMillis()));
    }

    OptionalLong getSizeBytes(String key, String min) {
        return getQuantity(key, min, BYTES_BY_UNIT);
    }

    List<TomlTable> getTables(String key, List<String> knownKeys) {
        checkArgument(table.path(key).isArray(), "missing [[%s]] tables", key);
        return table.path(key)
                .valueStream()
                .map(element -> new TomlTable(element, knownKeys))
                .toList();
    }

    /** Like {@link #getTables}, but there may be none. */
    List<TomlTable> findTables(String key, List<String> knownKeys) {
        return table.has(key) ? getTables(key, knownKeys) : List.of();
    }

    /** Returns an id that a command has written, or 0 if there is none. */
    long getQuotedNumber(String key) {
        Long value = Longs.tryParse(getString(key, "0"));
        if (value == null || value < 0) {
            throw new IllegalArgumentException(
                    "%s must be the quoted number that blipdb wrote, got %s".formatted(key, table.path(key)));
        }
        return value;
    }

    private OptionalLong getQuantity(String key, String min, Map<String, Long> factorByUnit) {
        if (!table.has(key)) {
            return OptionalLong.empty();
        }
        String text =
                table.path(key).isString() ? getString(key) : table.path(key).toString();
        long value = parseQuantity(key, text, factorByUnit);
        checkArgument(value >= parseQuantity(key, min, factorByUnit), "%s must be at least %s, got %s", key, min, text);
        return OptionalLong.of(value);
    }

    private static long parseQuantity(String key, String text, Map<String, Long> factorByUnit) {
        Matcher matcher = QUANTITY.matcher(text);
        Long factor = matcher.matches() ? factorByUnit.get(matcher.group(2)) : null;
        if (factor == null) {
            throw new IllegalArgumentException(
                    key + " must be a quoted integer with one of the units " + factorByUnit.keySet() + ", got " + text);
        }
        return LongMath.saturatedMultiply(Long.parseLong(matcher.group(1)), factor);
    }
}
