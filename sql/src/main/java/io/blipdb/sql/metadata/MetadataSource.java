package io.blipdb.sql.metadata;

import io.blipdb.replication.Keys;
import io.blipdb.replication.LockMode;
import io.blipdb.replication.RangeEstimate;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.catalog.AutoIncrementCounter;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.View;
import io.blipdb.sql.executor.SessionMetadata;
import io.blipdb.sql.executor.StatementContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the rows of a system table are computed from. It lists only accessible objects that pass {@code nameFilter}. */
record MetadataSource(Catalog catalog, TransactionManager manager, StatementContext context, NameFilter nameFilter) {
    /** The only catalog name, in the sense of the SQL standard. */
    static final String CATALOG_NAME = "def";

    SessionMetadata getSession() {
        return context.getSessionMetadata();
    }

    Account getAccount() {
        return getSession().getAccount();
    }

    List<Table> getTables() {
        Table temporary = nameFilter.findTemporaryTable(catalog);
        if (temporary != null) {
            return List.of(temporary);
        }
        return catalog.getTables().stream()
                .filter(table -> isListed(table.getQualifiedName()))
                .toList();
    }

    List<View> getViews() {
        return catalog.getViews().stream()
                .filter(view -> isListed(view.name()) && nameFilter.findTemporaryTable(catalog) == null)
                .toList();
    }

    List<QualifiedName> getSystemTableNames() {
        return SystemTables.getNames().stream()
                .filter(name -> nameFilter.matchesName(name) && Database.isAccessible(name.database(), getAccount()))
                .toList();
    }

    boolean hasPrivilege(Privilege privilege, QualifiedName name) {
        return getAccount().hasPrivilege(privilege, new PrivilegeScope(name.database(), name.name()));
    }

    RangeEstimate estimateIndex(Index index) {
        return manager.estimateRange(
                Keys.getKeyspaceStart(index.keyspaceId()), Keys.getKeyspaceEnd(index.keyspaceId()));
    }

    /** Reads outside the session's transaction, which must not conflict with reservations of values. */
    @Nullable
    Long readAutoIncrement(Table table) {
        if (table.findAutoIncrementPosition() < 0) {
            return null;
        }
        try (Transaction snapshot = manager.beginLocalRead()) {
            return AutoIncrementCounter.readNextValue(snapshot, table, LockMode.PLAIN);
        }
    }

    private boolean isListed(QualifiedName name) {
        boolean isListed = nameFilter.matchesName(name) && getAccount().canAccessTable(name.database(), name.name());
        if (isListed) {
            getSession().checkDefinitionAccess(catalog, name);
        }
        return isListed;
    }
}
