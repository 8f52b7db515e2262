package io.blipdb.replication.transaction;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.replication.IsolationLevel;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.certification.AccessKind;
import org.jspecify.annotations.Nullable;

/** Maps the lock mode and isolation level of a read to the kind of access that its transaction records. */
final class ReadKinds {
    private ReadKinds() {}

    /** Returns null for a read that is not recorded. */
    static @Nullable AccessKind getKind(LockMode mode, IsolationLevel level, TransactionSnapshot snapshot) {
        return switch (mode) {
            case SHARED, EXCLUSIVE -> getLockingKind(mode);
            case CERTIFIED_AFTER_INSERTS -> AccessKind.READ;
            case EXAMINED, EXAMINED_AFTER_INSERTS ->
                level == IsolationLevel.READ_COMMITTED ? AccessKind.SNAPSHOT_READ : AccessKind.READ;
            case REFERENCED -> AccessKind.REFERENCE;
            case PLAIN ->
                switch (level) {
                    case SERIALIZABLE -> AccessKind.READ;
                    case REPEATABLE_READ -> AccessKind.SNAPSHOT_READ;
                    case READ_COMMITTED -> snapshot.isUnverified() ? AccessKind.SNAPSHOT_READ : null;
                };
        };
    }

    static AccessKind getLockingKind(LockMode mode) {
        checkArgument(mode == LockMode.SHARED || mode == LockMode.EXCLUSIVE, "Mode %s takes no row lock", mode);
        return mode == LockMode.SHARED ? AccessKind.SHARED : AccessKind.EXCLUSIVE;
    }
}
