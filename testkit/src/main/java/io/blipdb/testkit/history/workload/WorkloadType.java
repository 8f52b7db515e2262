package io.blipdb.testkit.history.workload;

import io.blipdb.testkit.history.client.Isolation;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;

/** The workloads by name. */
public enum WorkloadType {
    LIST_APPEND,
    SNAPSHOT_LIST_APPEND,
    LONG_LIST_APPEND,
    LONG_SNAPSHOT_LIST_APPEND,
    AGGREGATE_READ,
    FRESH_READ,
    BANK,
    SEAT_SALE,
    GUARDED_COUNTER,
    COUNT_THEN_INSERT,
    UNIQUE_KEY,
    FOREIGN_KEY,
    AUTO_INCREMENT,
    UNKNOWN_OUTCOME,
    INTERRUPTED_TRANSACTION,
    EXTERNAL_EFFECT,
    STORED_PROGRAM,
    MULTI_COMMIT_CALL,
    HOT_CALL,
    TABLE_LOCK,
    /** Last, because it alters the tables of the others. */
    SCHEMA_CHANGE;

    /** Returns whether a router can move the workload's sessions at any time. */
    public boolean isMovable() {
        return this != MULTI_COMMIT_CALL && this != TABLE_LOCK && this != SCHEMA_CHANGE;
    }

    public static Map<WorkloadType, Workload> createWorkloads(Collection<WorkloadType> types) {
        Map<WorkloadType, Workload> workloads = new EnumMap<>(WorkloadType.class);
        for (WorkloadType type : EnumSet.copyOf(types)) {
            workloads.put(
                    type,
                    switch (type) {
                        case LIST_APPEND -> new ListAppendWorkload("lists", Isolation.SERIALIZABLE, false);
                        case SNAPSHOT_LIST_APPEND ->
                            new ListAppendWorkload("snapshot_lists", Isolation.REPEATABLE_READ, false);
                        case LONG_LIST_APPEND -> new ListAppendWorkload("long_lists", Isolation.SERIALIZABLE, true);
                        case LONG_SNAPSHOT_LIST_APPEND ->
                            new ListAppendWorkload("long_snapshot_lists", Isolation.REPEATABLE_READ, true);
                        case AGGREGATE_READ -> new AggregateReadWorkload();
                        case FRESH_READ -> new FreshReadWorkload();
                        case BANK -> new BankWorkload();
                        case SEAT_SALE -> new SeatSaleWorkload();
                        case GUARDED_COUNTER -> new GuardedCounterWorkload();
                        case COUNT_THEN_INSERT -> new CountThenInsertWorkload();
                        case UNIQUE_KEY -> new UniqueKeyWorkload();
                        case FOREIGN_KEY -> new ForeignKeyWorkload();
                        case AUTO_INCREMENT -> new AutoIncrementWorkload();
                        case UNKNOWN_OUTCOME -> new UnknownOutcomeWorkload(UnknownOutcomeWorkload.DECISION_TIMEOUT);
                        case INTERRUPTED_TRANSACTION -> new InterruptedTransactionWorkload();
                        case EXTERNAL_EFFECT -> new ExternalEffectWorkload();
                        case STORED_PROGRAM -> new StoredProgramWorkload();
                        case MULTI_COMMIT_CALL -> new MultiCommitCallWorkload();
                        case HOT_CALL -> new HotCallWorkload();
                        case TABLE_LOCK -> new TableLockWorkload();
                        case SCHEMA_CHANGE -> new SchemaChangeWorkload(workloads.values());
                    });
        }
        return workloads;
    }
}
