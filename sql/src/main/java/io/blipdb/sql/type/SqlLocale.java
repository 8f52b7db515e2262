package io.blipdb.sql.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import io.blipdb.sql.error.SqlException;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** The calendar names and the number format of one of MySQL's locales, which differ from Java's. */
public final class SqlLocale {
    private static final Map<String, SqlLocale> BY_NAME = readLocales();

    public static final SqlLocale DEFAULT = forName("en_US");

    private final String name;
    private final List<List<String>> nameLists;

    /** The text of 1234567.8. */
    private final String numberSample;

    private SqlLocale(String name, String definition) {
        List<String> parts = Splitter.on(';').splitToList(definition);
        this.name = name;
        this.nameLists = parts.stream().map(Splitter.on('|')::splitToList).toList();
        this.numberSample = parts.getLast();
    }

    /** Returns the locale called {@code name}, or throws error 1235. */
    public static SqlLocale forName(String name) {
        SqlLocale locale = BY_NAME.get(name);
        if (locale == null) {
            throw SqlException.unsupported("the locale " + name);
        }
        return locale;
    }

    public String getMonthName(Month month, boolean isAbbreviated) {
        return nameLists.get(isAbbreviated ? 1 : 0).get(month.getValue() - 1);
    }

    public String getDayName(DayOfWeek day, boolean isAbbreviated) {
        return nameLists.get(isAbbreviated ? 3 : 2).get(day.getValue() - 1);
    }

    /** Formats {@code number} with all digits of its scale. */
    public String formatNumber(BigDecimal number) {
        String groupSeparator = numberSample.substring(numberSample.indexOf('4') + 1, numberSample.indexOf('5'));
        int higherGroupSize = numberSample.contains("234") ? 3 : 2;
        StringBuilder text = new StringBuilder(
                number.abs().toPlainString().replace('.', numberSample.charAt(numberSample.length() - 2)));
        int integerLength = text.length() - (number.scale() > 0 ? number.scale() + 1 : 0);
        for (int index = integerLength - 3; index > 0; index -= higherGroupSize) {
            text.insert(index, groupSeparator);
        }
        return number.signum() < 0 ? "-" + text : text.toString();
    }

    @Override
    public String toString() {
        return name;
    }

    private static Map<String, SqlLocale> readLocales() {
        Properties definitions = new Properties();
        try (Reader reader = Resources.asCharSource(Resources.getResource(SqlLocale.class, "locales.properties"), UTF_8)
                .openStream()) {
            definitions.load(reader);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Map<String, SqlLocale> locales = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        Maps.fromProperties(definitions)
                .forEach((name, definition) -> locales.put(name, new SqlLocale(name, definition)));
        return locales;
    }
}
