package io.blipdb.sql.routine;

import com.google.common.collect.Sets;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.catalog.QualifiedName;
import io.blipdb.sql.catalog.ResolvedForeignKey;
import io.blipdb.sql.catalog.Table;
import java.util.Collections;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** The tables, by {@link QualifiedName}, and the user variables, by name, that a part of a statement may read and change. */
final class AccessedObjects {
    private final Set<Object> readObjects = new HashSet<>();
    private final Set<Object> changedObjects = new HashSet<>();
    private final Set<QualifiedName> cascadeTargets = new HashSet<>();

    void addVariable(String name, boolean isAssigned) {
        (isAssigned ? changedObjects : readObjects).add(name.toLowerCase(Locale.ROOT));
    }

    /** {@code name} need not be in the catalog, since a temporary table can have it. */
    void addTable(QualifiedName name, boolean isWritten) {
        (isWritten ? changedObjects : readObjects).add(name);
    }

    /** Adds the tables that an update or deletion in {@code parent} can change through foreign keys. */
    void addCascades(Table parent, Catalog catalog) {
        for (ResolvedForeignKey key : catalog.getIncomingForeignKeys(parent)) {
            Table child = key.child().table();
            if (key.hasCascade() && cascadeTargets.add(child.getQualifiedName())) {
                changedObjects.add(child.getQualifiedName());
                addCascades(child, catalog);
            }
        }
    }

    void addAll(AccessedObjects other) {
        readObjects.addAll(other.readObjects);
        changedObjects.addAll(other.changedObjects);
        cascadeTargets.addAll(other.cascadeTargets);
    }

    /** Returns whether the order of this part and {@code other} can matter. */
    boolean conflictsWith(AccessedObjects other) {
        return !Collections.disjoint(changedObjects, other.readObjects)
                || !Collections.disjoint(other.changedObjects, Sets.union(readObjects, changedObjects));
    }

    boolean cascadesTo(QualifiedName table) {
        return cascadeTargets.contains(table);
    }
}
