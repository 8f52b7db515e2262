package io.blipdb.sql.ddl.online;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.blipdb.replication.TransactionManager;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** Measures the load of a running node. */
public record NodeLoadProbe(TransactionManager manager, LongSupplier statementCounter) implements LoadProbe {
    @Override
    public long getStatementCount() {
        return statementCounter.getAsLong();
    }

    @Override
    public long getWritesetCount() {
        return requireNonNull(manager.getStatus().counters().get("applied_writesets"));
    }

    @Override
    public long getAppliedSeqno() {
        return manager.getStatus().appliedSeqno();
    }

    @Override
    public long getSlowestAppliedSeqno() {
        return manager.getSlowestAppliedSeqno();
    }

    @Override
    public double measureCpuLoad() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
    }
}
