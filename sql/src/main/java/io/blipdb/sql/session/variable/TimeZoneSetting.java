package io.blipdb.sql.session.variable;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.TimeZones;
import java.time.ZoneId;

/** A value of {@code time_zone}: the zone and the name by which the client selected it. */
record TimeZoneSetting(String name, ZoneId zone) {
    static TimeZoneSetting parse(String name) {
        ZoneId zone = TimeZones.findZone(name);
        if (zone == null) {
            throw new SqlException(ErrorCode.UNKNOWN_TIME_ZONE, name);
        }
        return new TimeZoneSetting(name, zone);
    }

    @Override
    public String toString() {
        return name;
    }
}
