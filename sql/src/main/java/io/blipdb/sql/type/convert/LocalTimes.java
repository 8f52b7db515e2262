package io.blipdb.sql.type.convert;

import io.blipdb.sql.type.ConversionContext;
import io.blipdb.sql.type.Temporals;
import io.blipdb.sql.type.ZeroDates;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.Objects;

/** Finds the instant of a time in the session's zone, which occurs twice when daylight saving ends. */
final class LocalTimes {
    private LocalTimes() {}

    /**
     * A time that occurs twice is the first occurrence, unless the statement runs during the repetition, so that NOW() is the
     * current instant. An offset in {@code origin}, the value that {@code localTime} was converted from, overrides that.
     */
    static Instant toInstant(LocalDateTime localTime, Object origin, ConversionContext context) {
        ZoneId zone = context.getTimeZone();
        ZoneOffsetTransition transition =
                ZeroDates.isZero(localTime) ? null : zone.getRules().getTransition(localTime);
        if (transition == null || transition.isGap()) {
            return Temporals.toInstant(localTime, zone);
        }
        Instant now = context.getStatementTime();
        boolean isRepeating = !now.isBefore(transition.getInstant())
                && now.isBefore(transition.getDateTimeBefore().toInstant(transition.getOffsetAfter()));
        ZoneOffset preferred = isRepeating ? transition.getOffsetAfter() : transition.getOffsetBefore();
        ZoneOffset other = isRepeating ? transition.getOffsetBefore() : transition.getOffsetAfter();
        boolean namesOther = origin instanceof String text
                && !Objects.equals(
                        TemporalParser.parseZonedDateTime(text, preferred),
                        TemporalParser.parseZonedDateTime(text, zone));
        return localTime.toInstant(namesOther ? other : preferred);
    }
}
