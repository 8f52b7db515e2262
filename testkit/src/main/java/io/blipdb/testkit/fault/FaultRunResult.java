package io.blipdb.testkit.fault;

import java.util.List;

/** The measurements and the verification of one {@link FaultRun}. */
public record FaultRunResult(
        String title,
        List<BlipMeasurement> measurements,
        long failedRequestCount,
        long violationCount,
        List<String> findingExamples,
        LatencyTimeline timeline) {}
