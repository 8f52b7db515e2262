package io.blipdb.testkit.fault.command;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.testkit.fault.Blip;
import io.blipdb.testkit.fault.FaultType;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Option;

/** The command-line options that select cells of the fault matrix. */
final class MatrixOptions {
    @Option(
            names = "--faults",
            split = ",",
            paramLabel = "FAULT",
            description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
    private FaultType[] faults = FaultType.values();

    @Option(
            names = "--durations",
            split = ",",
            paramLabel = "SECONDS",
            description = "Blip lengths (default: 1,1.9,3,8).")
    private double[] durationsSeconds = {1, 1.9, 3, 8};

    @Option(
            names = "--targets",
            split = ",",
            paramLabel = "ROLE",
            description = "SEQUENCER, MEMBER or both (default: both).")
    private Blip.TargetRole[] targetRoles = Blip.TargetRole.values();

    List<FaultType> getFaults() {
        return List.of(faults);
    }

    List<Blip> listBlips(FaultType fault) {
        checkArgument(Arrays.stream(durationsSeconds).allMatch(seconds -> seconds > 0), "--durations must be positive");
        return Arrays.stream(durationsSeconds)
                .boxed()
                .flatMap(seconds -> Arrays.stream(targetRoles)
                        .map(targetRole -> new Blip(fault, targetRole, Math.round(seconds * 1000))))
                .toList();
    }
}
