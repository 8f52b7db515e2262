package io.blipdb.sql.session;

import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.AccessControl;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Routine;
import io.blipdb.sql.catalog.ViewPrivilege;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.session.plan.Plan;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that a statement has its privileges in the latest catalog, on the objects that its snapshot has. */
final class PlanPrivileges {
    private PlanPrivileges() {}

    static void checkPrivileges(Plan plan, Session session, Catalog latestCatalog, @Nullable Transaction transaction) {
        checkInCatalog(plan, session.getAccount(latestCatalog), latestCatalog);
        if (transaction != null
                && plan.catalogVersion() < latestCatalog.getVersion()
                && hasChanged(plan.descriptorKeys(), session, plan.catalogVersion(), latestCatalog.getVersion())) {
            // Grants refer to names. One that is newer than the snapshot may be meant only for the new definition.
            Catalog snapshotCatalog = session.getEngine().getLocalCatalog().getAtSnapshot(transaction);
            checkProcedureIsCurrent(plan, session, snapshotCatalog, latestCatalog);
            try {
                checkInCatalog(plan, session.getAccount(snapshotCatalog), snapshotCatalog);
            } catch (SqlException denial) {
                throw new SqlException(ErrorCode.TABLE_DEF_CHANGED).withCause(denial);
            }
        }
    }

    /** The same check for a statement of {@code account} that shows the definition of {@code name} in {@code snapshotCatalog}. */
    static void checkDefinitionAccess(Session session, Account account, Catalog snapshotCatalog, QualifiedName name) {
        long latestVersion = session.getEngine().getTransactionManager().getLocalCatalogVersion();
        if (snapshotCatalog.getVersion() < latestVersion
                && !session.getAccount(snapshotCatalog).grants().containsAll(account.grants())
                && hasChanged(
                        List.of(CatalogKeys.encodeTableKey(name), CatalogKeys.encodeViewKey(name)),
                        session,
                        snapshotCatalog.getVersion(),
                        latestVersion)) {
            throw new SqlException(ErrorCode.TABLE_DEF_CHANGED);
        }
    }

    static void checkInCatalog(Plan plan, Account account, Catalog catalog) {
        AccessControl.checkPrivileges(account, plan.requiredPrivileges());
        for (ViewPrivilege privilege : plan.viewPrivileges()) {
            privilege.check(catalog.getAccounts(), account);
        }
    }

    /**
     * A procedure can outlast the transaction that calls it, so no certification would stop one that was dropped or changed.
     * An autocommit statement has taken its snapshot after it started.
     */
    private static void checkProcedureIsCurrent(
            Plan plan, Session session, Catalog snapshotCatalog, Catalog latestCatalog) {
        if (!plan.isCall() || session.getState().getTransaction().isAutocommitted()) {
            return;
        }
        for (Routine routine : snapshotCatalog.getRoutines()) {
            byte[] routineKey = CatalogKeys.encodeRoutineKey(routine.kind(), routine.name());
            if (plan.descriptorKeys().stream().anyMatch(key -> Arrays.equals(key, routineKey))
                    && !routine.equals(latestCatalog.findRoutine(routine.kind(), routine.name()))) {
                throw new SqlException(ErrorCode.TABLE_DEF_CHANGED);
            }
        }
    }

    private static boolean hasChanged(List<byte[]> descriptorKeys, Session session, long fromVersion, long toVersion) {
        List<byte[]> changedKeys =
                session.getEngine().getTransactionManager().findChangedCatalogKeys(fromVersion, toVersion);
        return changedKeys == null
                || descriptorKeys.stream()
                        .anyMatch(key -> changedKeys.stream().anyMatch(changedKey -> Arrays.equals(key, changedKey)));
    }
}
