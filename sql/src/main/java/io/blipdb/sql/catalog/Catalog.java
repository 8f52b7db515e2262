package io.blipdb.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.blipdb.sql.account.Accounts;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.ProgramKind;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every schema object and account at one catalog version. Immutable. Listings are ordered by name. */
public final class Catalog {
    private final long version;
    private final CatalogObjects objects;
    private final TemporarySchema temporarySchema;

    Catalog(long version, CatalogObjects objects, TemporarySchema temporarySchema) {
        this.version = version;
        this.objects = objects;
        this.temporarySchema = temporarySchema;
    }

    /** Returns the catalog of a session, whose temporary tables hide other objects in lookups but are not listed. */
    public Catalog withTemporarySchema(TemporarySchema schema) {
        return schema.equals(temporarySchema) ? this : new Catalog(version, objects, schema);
    }

    /** Returns this catalog as if the unpublished {@code table} were stored. It keeps the version, so it must not be cached. */
    public Catalog withTable(Table table) {
        CatalogObjects extended = new CatalogObjects(objects);
        extended.setRecord(
                table.getDescriptorKey(),
                new CatalogObjects.StoredObject(CatalogCodec.encodeRecord(table.getDefinition()), table));
        extended.unpublishedTable = table;
        return new Catalog(version, extended, temporarySchema);
    }

    /** Returns whether {@link #withTable} has added {@code table}, whose descriptor key may still be that of another. */
    public boolean isUnpublished(Table table) {
        return table.equals(objects.unpublishedTable);
    }

    public @Nullable Table findTemporaryTable(QualifiedName name) {
        return temporarySchema.findTable(name);
    }

    public long getVersion() {
        return version;
    }

    /** Returns the total size of the catalog's encoded records. */
    public long getStoredBytes() {
        return objects.storedBytes;
    }

    /** Returns all databases, the system ones included. */
    public List<Database> getDatabases() {
        return List.copyOf(objects.databases.values());
    }

    public @Nullable Database findDatabase(String name) {
        return objects.databases.get(Database.normalizeName(name));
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
        return objects.tables.values();
    }

    /** Returns the tables that have a pending {@link SchemaChange}. */
    public List<Table> getChangingTables() {
        return List.copyOf(objects.changingTables.values());
    }

    public @Nullable Table findTable(QualifiedName name) {
        Table temporary = findTemporaryTable(name);
        return temporary != null ? temporary : objects.tables.get(name);
    }

    /** Returns the base table, or throws error 1049, 1109, 1146 or, for a view, 1347. */
    public Table getTable(QualifiedName name) {
        Table table = findTable(name);
        if (table != null) {
            return table;
        }
        if (objects.views.containsKey(name)) {
            throw new SqlException(ErrorCode.WRONG_OBJECT, name.database(), name.name(), "BASE TABLE");
        }
        throw MissingTableException.createError(name, findDatabase(name.database()) != null);
    }

    public Collection<View> getViews() {
        return objects.views.values();
    }

    public @Nullable View findView(QualifiedName name) {
        return findTemporaryTable(name) == null ? objects.views.get(name) : null;
    }

    public List<Routine> getRoutines() {
        return objects.listObjects(CatalogKeys.ROUTINE_KIND, Routine.class);
    }

    public @Nullable Routine findRoutine(ProgramKind kind, QualifiedName name) {
        CatalogObjects.StoredObject record = objects.recordsByKey.get(CatalogKeys.encodeRoutineKey(kind, name));
        return record == null ? null : (Routine) record.object();
    }

    /** Returns the routine, or throws error 1305. */
    public Routine getRoutine(ProgramKind kind, QualifiedName name) {
        Routine routine = findRoutine(kind, name);
        if (routine == null) {
            throw new SqlException(ErrorCode.SP_DOES_NOT_EXIST, kind, name);
        }
        return routine;
    }

    /** Returns the table that has the trigger {@code name}, or null. */
    public @Nullable Table findTriggerTable(QualifiedName name) {
        return getTables().stream()
                .filter(table ->
                        table.getDatabaseName().equals(name.database()) && table.findTrigger(name.name()) != null)
                .findFirst()
                .orElse(null);
    }

    /** Returns the foreign keys whose child is {@code table}. */
    public List<ResolvedForeignKey> getOutgoingForeignKeys(Table table) {
        Table child = table.isTemporary() ? null : objects.tables.get(table.getQualifiedName());
        return child == null ? List.of() : resolveForeignKeys(child).toList();
    }

    /** Returns the foreign keys whose parent is {@code table}. */
    public List<ResolvedForeignKey> getIncomingForeignKeys(Table table) {
        QualifiedName name = table.getQualifiedName();
        return table.isTemporary()
                ? List.of()
                : objects.getChildren(name).values().stream()
                        .flatMap(this::resolveForeignKeys)
                        .filter(key -> key.definition().parentName().equals(name))
                        .toList();
    }

    private Stream<ResolvedForeignKey> resolveForeignKeys(Table child) {
        return child.getForeignKeys().stream()
                .map(key -> ResolvedForeignKey.resolve(key, child, objects.tables.get(key.parentName())));
    }

    public Accounts getAccounts() {
        return objects.accounts;
    }

    /** Returns whether LOCK TABLES or a pending change locks a table. */
    public boolean hasTableLocks() {
        return !objects.tableLocks.isEmpty()
                || (!objects.changingTables.isEmpty()
                        && objects.changingTables.values().stream()
                                .anyMatch(table ->
                                        requireNonNull(table.getPendingChange()).tableLock() != null));
    }

    /** Returns the locks of LOCK TABLES on {@code table}, including those of members that have left the view. */
    public List<TableLock> getTableLocks(QualifiedName table) {
        return objects.tableLocks.get(TableLock.getLockName(table));
    }

    /** Returns the text of the system variables that are set for the whole cluster, by name. */
    public Map<String, String> getGlobalVariables() {
        return objects.globalVariables;
    }
}
