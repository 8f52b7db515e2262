package io.blipdb.server.monitor;

import java.util.List;
import java.util.Map;

/**
 * The body of {@code /activity}: what is happening now.
 *
 * @param symptomsByMember the terms of the blip log that apply to each member; a healthy one is absent
 * @param trafficByMember lacks the members that are unreachable or have not reported for a few seconds
 */
public record Activity(
        List<Timeline.Event> openBlips,
        Map<String, List<String>> symptomsByMember,
        Map<String, Traffic> trafficByMember) {}
