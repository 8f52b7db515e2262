package io.blipdb.sql.session.variable;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.sql.binlog.BinaryLog;
import io.blipdb.sql.catalog.Catalog;
import io.blipdb.sql.ddl.edit.CatalogPropagation;
import io.blipdb.sql.ddl.edit.CatalogTransactions;
import io.blipdb.sql.ddl.edit.PendingChangeException;
import io.blipdb.sql.error.SqlException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the global values of a node's system variables equal to those in the catalog, where SET GLOBAL and SET PERSIST
 * store them for the whole cluster. Thread-safe.
 */
public final class GlobalVariables {
    private static final Logger LOG = LoggerFactory.getLogger(GlobalVariables.class);

    /** They decide only what a node logs, so SET GLOBAL changes them on one node until it restarts. */
    private static final Set<SystemVariable> NODE_VARIABLES =
            Sets.immutableEnumSet(SystemVariable.LONG_QUERY_TIME, SystemVariable.SLOW_QUERY_LOG);

    private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration PROPAGATION_POLL_INTERVAL = Duration.ofMillis(2);

    /** One item of SET GLOBAL or SET PERSIST. {@code value} is the default if {@code isReset}. */
    public record Assignment(
            SystemVariable variable, @Nullable Object value, boolean isReset, boolean persists) {}

    private final SystemVariables values = SystemVariables.createGlobalScope();
    private final CatalogTransactions catalogs;
    private final BinaryLog binaryLog;

    /** What each variable was before the catalog first set it, which may come from the node's configuration. */
    private final Map<SystemVariable, @Nullable Object> initialValues = new EnumMap<>(SystemVariable.class);

    private Map<String, String> appliedTexts = Map.of();
    private long appliedVersion = -1;

    public GlobalVariables(CatalogTransactions catalogs, BinaryLog binaryLog) {
        this.binaryLog = binaryLog;
        this.catalogs = catalogs;
    }

    public SystemVariables getValues() {
        return values;
    }

    /** Takes over the values of {@code catalog}, unless a later one has been applied. */
    public synchronized void applyCatalog(Catalog catalog) {
        if (catalog.getVersion() > appliedVersion) {
            Map<String, String> texts = catalog.getGlobalVariables();
            for (String name : Sets.union(appliedTexts.keySet(), texts.keySet())) {
                if (!Objects.equals(appliedTexts.get(name), texts.get(name))) {
                    applyText(name, texts.get(name));
                }
            }
            appliedTexts = texts;
            appliedVersion = catalog.getVersion();
        }
    }

    /** Executes the {@code assignments} of one statement, blocking for its commit. {@code sleeper} returns false once it is interrupted. */
    public void assignValues(List<Assignment> assignments, Predicate<Duration> sleeper) {
        Map<String, Optional<String>> texts = new LinkedHashMap<>();
        for (Assignment assignment : assignments) {
            if (assignment.persists() || !NODE_VARIABLES.contains(assignment.variable())) {
                addTexts(assignment, texts);
            }
        }
        if (!texts.isEmpty()) {
            storeTexts(_ -> texts, sleeper);
        }
        for (Assignment assignment : assignments) {
            if (NODE_VARIABLES.contains(assignment.variable()) && !(assignment.persists() && assignment.isReset())) {
                assignOnNode(assignment);
            }
        }
    }

    /** Executes RESET PERSIST of the variable {@code name}, or of all if that is null. Returns whether any was stored. */
    public boolean resetValues(@Nullable String name, Predicate<Duration> sleeper) {
        return storeTexts(
                stored -> Maps.toMap(
                        Sets.filter(
                                stored.keySet(),
                                candidate -> (name == null || candidate.equalsIgnoreCase(name))
                                        && !BinaryLog.MANAGED_VARIABLES.contains(candidate)),
                        _ -> Optional.empty()),
                sleeper);
    }

    private synchronized void assignOnNode(Assignment assignment) {
        values.setValue(assignment.variable(), assignment.value());
    }

    private void applyText(String name, @Nullable String text) {
        try {
            SystemVariable variable = SystemVariable.forName(name);
            initialValues.putIfAbsent(variable, values.getValue(variable));
            values.setValue(variable, text == null ? initialValues.get(variable) : variable.parseText(text));
        } catch (SqlException unknown) {
            LOG.warn("This release cannot use the cluster's value of the variable {}", name);
        }
    }

    /** Of a character set and its collation only the latter is stored, so that the order of applying does not matter. */
    private static void addTexts(Assignment assignment, Map<String, Optional<String>> texts) {
        SystemVariables scratch = SystemVariables.createGlobalScope();
        scratch.setValue(assignment.variable(), assignment.value());
        SystemVariable variable = SystemVariables.getDeterminingVariable(assignment.variable());
        texts.put(variable.getName(), assignment.isReset() ? Optional.empty() : Optional.of(scratch.getText(variable)));
        if (variable == SystemVariable.SUPER_READ_ONLY && scratch.isEnabled(variable)) {
            texts.put(SystemVariable.READ_ONLY.getName(), Optional.of(scratch.getText(SystemVariable.READ_ONLY)));
        } else if (variable == SystemVariable.READ_ONLY && !scratch.isEnabled(variable)) {
            texts.put(SystemVariable.SUPER_READ_ONLY.getName(), Optional.empty());
        }
    }

    /** {@code change} maps the stored texts to the new ones, of which an empty one is removed. */
    @CanIgnoreReturnValue
    private boolean storeTexts(
            Function<Map<String, String>, Map<String, Optional<String>>> change, Predicate<Duration> sleeper) {
        Set<String> changedNames = catalogs.executeEdit(editor -> {
            Catalog catalog = editor.getOriginalCatalog();
            Map<String, Optional<String>> texts = change.apply(catalog.getGlobalVariables());
            texts.forEach((name, text) -> {
                if (name.equals(SystemVariable.LOG_BIN.getName())) {
                    binaryLog.switchLog(editor, text.filter("ON"::equals).isPresent());
                } else {
                    editor.setGlobalVariable(name, text.orElse(null));
                }
            });
            if (texts.containsKey(SystemVariable.READ_ONLY.getName())
                    && texts.get(SystemVariable.READ_ONLY.getName())
                            .filter("ON"::equals)
                            .isPresent()) {
                if (changesReadOnly(texts, catalog) && hasClientChange(catalog)) {
                    throw new PendingChangeException();
                }
                // A node that has not applied this edit yet still admits commits.
                catalog.getTables().forEach(editor::fenceWriters);
            }
            return Set.copyOf(texts.keySet());
        });
        Catalog catalog = catalogs.cache().getLocalCatalog();
        applyCatalog(catalog);
        if (changedNames.contains(SystemVariable.BLIPDB_AUDIT_USERS.getName())) {
            // A node decides from its local catalog whether to record a statement, as it does for privileges.
            CatalogPropagation.awaitMembers(catalogs.manager(), sleeper);
        } else {
            awaitPropagation(catalog.getVersion());
        }
        return !changedNames.isEmpty();
    }

    private static boolean changesReadOnly(Map<String, Optional<String>> texts, Catalog catalog) {
        return Stream.of(SystemVariable.READ_ONLY, SystemVariable.SUPER_READ_ONLY)
                .map(SystemVariable::getName)
                .anyMatch(name -> Optional.of("ON").equals(texts.get(name))
                        && !"ON".equals(catalog.getGlobalVariables().get(name)));
    }

    /** Only the first step of a schema change checks {@code read_only}. A migration changes no row's stored values. */
    private static boolean hasClientChange(Catalog catalog) {
        return catalog.getChangingTables().stream()
                .anyMatch(table -> !requireNonNull(table.getPendingChange()).isMigration());
    }

    /** Reading a variable takes no read barrier, so that monitors never wait. The writer waits instead. */
    private void awaitPropagation(long seqno) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (catalogs.manager().getSlowestAppliedSeqnoWithReplicas() < seqno
                && stopwatch.elapsed().compareTo(PROPAGATION_TIMEOUT) < 0) {
            Uninterruptibles.sleepUninterruptibly(PROPAGATION_POLL_INTERVAL);
        }
    }
}
