package io.blipdb.sql.catalog;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import io.blipdb.sql.account.Accounts;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.type.Collation;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every schema object and account at one catalog version. Immutable. Listings are ordered by name. */
public final class Catalog {
    private final long version;
    private final long storedBytes;
    private final SortedMap<String, Database> databases;
    private final ImmutableMap<QualifiedName, Table> tables;
    private final ImmutableMap<QualifiedName, View> views;
    private final Accounts accounts;
    private final TemporarySchema temporarySchema;
    private final ImmutableListMultimap<String, TableLock> tableLocks;
    private final ImmutableMap<String, String> globalVariables;
    private final List<Table> changingTables;
    private final SetMultimap<QualifiedName, Table> childrenByParent;

    public Catalog(
            long version,
            long storedBytes,
            List<Database> databases,
            List<Table> tables,
            List<View> views,
            Accounts accounts,
            List<TableLock> tableLocks,
            Map<String, String> globalVariables) {
        this.version = version;
        this.storedBytes = storedBytes;
        this.temporarySchema = TemporarySchema.EMPTY;
        this.databases = new TreeMap<>();
        this.childrenByParent = LinkedHashMultimap.create();
        this.tables = Maps.uniqueIndex(tables, Table::getQualifiedName);
        this.views = Maps.uniqueIndex(views, View::name);
        this.accounts = accounts;
        this.tableLocks = Multimaps.index(tableLocks, TableLock::lockName);
        this.globalVariables = ImmutableMap.copyOf(globalVariables);
        this.changingTables = tables.stream()
                .filter(table -> table.getPendingChange() != null)
                .toList();
        databases.forEach(database -> this.databases.put(database.name(), database));
        Database.SYSTEM_NAMES.forEach(name -> this.databases.put(
                name,
                new Database(
                        name,
                        name.equals(Database.INFORMATION_SCHEMA) ? Collation.UTF8MB3_GENERAL_CI : Collation.DEFAULT)));
        for (Table child : tables) {
            for (ForeignKey foreignKey : child.getForeignKeys()) {
                childrenByParent.put(foreignKey.parentName(), child);
            }
        }
    }

    private Catalog(Catalog source, TemporarySchema temporarySchema) {
        this.temporarySchema = temporarySchema;
        version = source.version;
        storedBytes = source.storedBytes;
        databases = source.databases;
        tables = source.tables;
        views = source.views;
        accounts = source.accounts;
        tableLocks = source.tableLocks;
        globalVariables = source.globalVariables;
        changingTables = source.changingTables;
        childrenByParent = source.childrenByParent;
    }

    /** Returns the catalog of a session, whose temporary tables hide other objects in lookups but are not listed. */
    public Catalog withTemporarySchema(TemporarySchema schema) {
        return schema.equals(temporarySchema) ? this : new Catalog(this, schema);
    }

    public @Nullable Table findTemporaryTable(QualifiedName name) {
        return temporarySchema.findTable(name);
    }

    public long getVersion() {
        return version;
    }

    /** Returns the total size of the catalog's encoded records. */
    public long getStoredBytes() {
        return storedBytes;
    }

    /** Returns all databases, the system ones included. */
    public List<Database> getDatabases() {
        return List.copyOf(databases.values());
    }

    public @Nullable Database findDatabase(String name) {
        return databases.get(Database.normalizeName(name));
    }

    /** Returns the database, or throws error 1049. */
    public Database getDatabase(String name) {
        Database database = findDatabase(name);
        if (database == null) {
            throw new SqlException(ErrorCode.BAD_DB_ERROR, name);
        }
        return database;
    }

    public Collection<Table> getTables() {
        return tables.values();
    }

    /** Returns the tables that have a pending {@link SchemaChange}. */
    public List<Table> getChangingTables() {
        return changingTables;
    }

    public @Nullable Table findTable(QualifiedName name) {
        Table temporary = findTemporaryTable(name);
        return temporary != null ? temporary : tables.get(name);
    }

    /** Returns the base table, or throws error 1049, 1146 or, for a view, 1347. */
    public Table getTable(QualifiedName name) {
        Table table = findTable(name);
        if (table != null) {
            return table;
        }
        if (views.containsKey(name)) {
            throw new SqlException(ErrorCode.WRONG_OBJECT, name.database(), name.name(), "BASE TABLE");
        }
        throw new SqlException(
                ErrorCode.NO_SUCH_TABLE, getDatabase(name.database()).name(), name.name());
    }

    public Collection<View> getViews() {
        return views.values();
    }

    public @Nullable View findView(QualifiedName name) {
        return findTemporaryTable(name) == null ? views.get(name) : null;
    }

    /** Returns the foreign keys whose child is {@code table}. */
    public List<ResolvedForeignKey> getOutgoingForeignKeys(Table table) {
        Table child = table.isTemporary() ? null : tables.get(table.getQualifiedName());
        return child == null ? List.of() : resolveForeignKeys(child).toList();
    }

    /** Returns the foreign keys whose parent is {@code table}. */
    public List<ResolvedForeignKey> getIncomingForeignKeys(Table table) {
        QualifiedName name = table.getQualifiedName();
        return table.isTemporary()
                ? List.of()
                : childrenByParent.get(name).stream()
                        .flatMap(this::resolveForeignKeys)
                        .filter(key -> key.definition().parentName().equals(name))
                        .toList();
    }

    private Stream<ResolvedForeignKey> resolveForeignKeys(Table child) {
        return child.getForeignKeys().stream()
                .map(key -> ResolvedForeignKey.resolve(key, child, tables.get(key.parentName())));
    }

    public Accounts getAccounts() {
        return accounts;
    }

    public boolean hasTableLocks() {
        return !tableLocks.isEmpty();
    }

    /** Returns the locks of LOCK TABLES on {@code table}, including those of members that have left the view. */
    public List<TableLock> getTableLocks(QualifiedName table) {
        return tableLocks.get(TableLock.getLockName(table));
    }

    /** Returns the text of the system variables that are set for the whole cluster, by name. */
    public Map<String, String> getGlobalVariables() {
        return globalVariables;
    }
}
