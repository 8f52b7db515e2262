package io.blipdb.sql.type;

import com.google.common.base.Ascii;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Time zone names as MySQL accepts them. */
public final class TimeZones {
    private static final Pattern OFFSET = Pattern.compile("([+-])(\\d{1,2}):([0-5]?\\d)");
    private static final int MAX_OFFSET_MINUTES = 14 * 60;
    private static final Map<String, String> IDS_BY_LOWER_CASE_NAME =
            ZoneId.getAvailableZoneIds().stream().collect(Collectors.toUnmodifiableMap(Ascii::toLowerCase, id -> id));

    /** The names of the IANA database that {@code java.time} omits. */
    private static final Map<String, String> IDS_BY_OMITTED_NAME = Map.of(
            "est",
            "America/Panama",
            "mst",
            "America/Phoenix",
            "hst",
            "Pacific/Honolulu",
            "roc",
            "Asia/Taipei",
            "gmt+0",
            "Etc/GMT",
            "gmt-0",
            "Etc/GMT",
            "factory",
            "Etc/UTC");

    private TimeZones() {}

    /** Returns null for an unknown {@code name}. SYSTEM is UTC, so that all nodes agree whatever their hosts use. */
    public static @Nullable ZoneId findZone(String name) {
        Matcher offset = OFFSET.matcher(name);
        if (offset.matches()) {
            int minutes = (offset.group(1).equals("-") ? -1 : 1)
                    * (Integer.parseInt(offset.group(2)) * 60 + Integer.parseInt(offset.group(3)));
            return minutes > -MAX_OFFSET_MINUTES && minutes <= MAX_OFFSET_MINUTES
                    ? ZoneOffset.ofTotalSeconds(minutes * 60)
                    : null;
        }
        if (Ascii.equalsIgnoreCase(name, "SYSTEM")) {
            return ZoneOffset.UTC;
        }
        // mysql_tzinfo_to_sql loads each zone a second time under this prefix.
        String key = Ascii.toLowerCase(name).replaceFirst("^posix/", "");
        String id = IDS_BY_LOWER_CASE_NAME.getOrDefault(key, IDS_BY_OMITTED_NAME.get(key));
        return id == null ? null : ZoneId.of(id);
    }
}
