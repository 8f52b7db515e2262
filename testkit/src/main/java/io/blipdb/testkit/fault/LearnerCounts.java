package io.blipdb.testkit.fault;

import static com.google.common.base.Preconditions.checkArgument;

/** How many of the last hosts of a test run replicas, and after those standbys. The first ones run the members. */
public record LearnerCounts(int replicaCount, int standbyCount) {
    public static final LearnerCounts NONE = new LearnerCounts(0, 0);

    public LearnerCounts {
        checkArgument(
                replicaCount >= 0 && replicaCount <= 20, "--replicas must be from 0 to 20, but is %s", replicaCount);
        checkArgument(
                standbyCount >= 0 && standbyCount <= 5, "--standbys must be from 0 to 5, but is %s", standbyCount);
    }

    public int getTotal() {
        return replicaCount + standbyCount;
    }
}
