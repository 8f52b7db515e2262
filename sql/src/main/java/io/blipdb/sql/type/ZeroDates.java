package io.blipdb.sql.type;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;

/** Sentinels for MySQL's 0000-00-00, which old dumps contain. Each sorts before every valid value of its type. */
public final class ZeroDates {
    public static final LocalDate DATE = LocalDate.of(-1, 12, 31);
    public static final LocalDateTime DATETIME = DATE.atStartOfDay();
    public static final Instant TIMESTAMP = Instant.EPOCH;

    private ZeroDates() {}

    /** Also returns true for {@link PartialDates}. */
    public static boolean isZero(Object value) {
        return switch (value) {
            case LocalDate date -> date.getYear() < 0;
            case LocalDateTime dateTime -> dateTime.getYear() < 0;
            default -> TIMESTAMP.equals(value);
        };
    }
}
