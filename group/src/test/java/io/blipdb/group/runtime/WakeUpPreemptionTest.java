package io.blipdb.group.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class WakeUpPreemptionTest {
    /** Among the fields of /proc/PID/stat that follow the command's name. */
    private static final int POLICY_FIELD_INDEX = 38;

    @Test
    void callingThreadSwitchesToTheBatchPolicyAndBack() throws IOException {
        WakeUpPreemption.setEnabled(false);
        String policyWithoutPreemption = readPolicy();
        WakeUpPreemption.setEnabled(true);

        assertThat(policyWithoutPreemption).as("SCHED_BATCH").isEqualTo("3");
        assertThat(readPolicy()).as("SCHED_OTHER").isEqualTo("0");
    }

    static String readPolicy() throws IOException {
        String status = Files.readString(Path.of("/proc/thread-self/stat"));
        return Splitter.on(' ')
                .splitToList(status.substring(status.lastIndexOf(") ") + 2))
                .get(POLICY_FIELD_INDEX);
    }
}
