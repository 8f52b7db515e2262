package io.blipdb.sql.ddl.online;

/** Reports an idle cluster until a test sets its fields. */
final class FakeLoadProbe implements LoadProbe {
    long statementCount;
    long writesetCount;
    long appliedSeqno;
    long applyLagSeqnoCount;
    double cpuLoad;

    @Override
    public long getStatementCount() {
        return statementCount;
    }

    @Override
    public long getWritesetCount() {
        return writesetCount;
    }

    @Override
    public long getAppliedSeqno() {
        return appliedSeqno;
    }

    @Override
    public long getSlowestAppliedSeqno() {
        return appliedSeqno - applyLagSeqnoCount;
    }

    @Override
    public double measureCpuLoad() {
        return cpuLoad;
    }
}
