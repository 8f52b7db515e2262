package io.blipdb.sql.type.convert;

import io.blipdb.sql.type.ZeroDates;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A local time that occurs at {@code first} and, after the offset changes at {@code transition}, at {@code second}. It
 * exists only as the converted constant of a comparison with a TIMESTAMP column, where it equals both instants.
 */
public record RepeatedTime(Instant first, Instant transition, Instant second) {
    /**
     * Returns null if the local time of {@code instant} occurs once in {@code zone}, or if {@code origin}, the value that
     * it was converted from, has an offset.
     */
    public static @Nullable RepeatedTime findOccurrences(Instant instant, Object origin, ZoneId zone) {
        if (zone.getRules().isFixedOffset() || instant.equals(ZeroDates.TIMESTAMP)) {
            return null;
        }
        LocalDateTime localTime = LocalDateTime.ofInstant(instant, zone);
        ZoneOffsetTransition overlap = zone.getRules().getTransition(localTime);
        if (overlap == null
                || (origin instanceof String text
                        && !Objects.equals(
                                TemporalParser.parseZonedDateTime(text, overlap.getOffsetBefore()),
                                TemporalParser.parseZonedDateTime(text, overlap.getOffsetAfter())))) {
            return null;
        }
        return new RepeatedTime(
                localTime.toInstant(overlap.getOffsetBefore()),
                overlap.getInstant(),
                localTime.toInstant(overlap.getOffsetAfter()));
    }

    /** Compares two instants, or the local time of an instant with a {@code RepeatedTime}. */
    public static int compareTimestamps(Object left, Object right) {
        if (left instanceof RepeatedTime repeated) {
            return repeated.getOccurrenceFor((Instant) right).compareTo((Instant) right);
        }
        Instant instant = (Instant) left;
        return instant.compareTo(
                right instanceof RepeatedTime repeated ? repeated.getOccurrenceFor(instant) : (Instant) right);
    }

    public List<Object> listOccurrences() {
        return List.of(first, second);
    }

    /** Returns whether {@code transition} also repeats the local time of {@code instant}. */
    public boolean isInOverlap(Instant instant) {
        Duration shift = Duration.between(first, second);
        return !instant.isBefore(transition.minus(shift)) && instant.isBefore(transition.plus(shift));
    }

    public RepeatedTime truncateToMicros() {
        return new RepeatedTime(
                first.truncatedTo(ChronoUnit.MICROS), transition, second.truncatedTo(ChronoUnit.MICROS));
    }

    private Instant getOccurrenceFor(Instant instant) {
        return instant.isBefore(transition) ? first : second;
    }
}
