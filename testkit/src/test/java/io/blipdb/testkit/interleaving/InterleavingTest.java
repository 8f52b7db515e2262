package io.blipdb.testkit.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs short transactions in every order of their steps, on the SQL layer of a simulated cluster, and compares each
 * history with serial execution. By default each order runs in one {@link Placement}. {@code -Dinterleaving.scale=N}
 * runs all placements, and N times as many samples; {@code -Dinterleaving.seed=N} chooses other samples and timings.
 */
class InterleavingTest {
    private static final int SCALE = Integer.getInteger("interleaving.scale", 0);
    private static final long SEED = Long.getLong("interleaving.seed", 1);
    private static final int ALL_CHOICES = Integer.MAX_VALUE;
    private static final int MAX_CHOICES_PER_CLUSTER = 250;
    private static final int THREAD_COUNT = Math.min(6, Runtime.getRuntime().availableProcessors());

    @AutoClose
    private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);

    private final Multiset<String> counts = ConcurrentHashMultiset.create();

    @ParameterizedTest
    @ValueSource(strings = {"ANTI_DEPENDENCY", "SAVEPOINT", "SNAPSHOT_ADVANCE", "AUTOCOMMIT", "AUTOCOMMIT_PAIR"})
    void everyPairOfFormsIsStrictlySerializable(Scenario scenario) throws Exception {
        assertThat(findViolations(scenario, StatementForms.ALL, ALL_CHOICES, "SERIALIZABLE"))
                .isEmpty();
        assertThat(counts).contains("error 1062", "error 1242", "error 1451", "error 1452", "error 3819");
    }

    @ParameterizedTest
    @CsvSource({"TWO_STATEMENTS, 300", "PARTIAL_ROLLBACK, 300", "THREE_TRANSACTIONS, 150", "ROLLED_BACK_THIRD, 100"})
    void longerProgramsAreStrictlySerializable(Scenario scenario, int sampleCount) throws Exception {
        assertThat(findViolations(scenario, StatementForms.ALL, scaleSampleCount(sampleCount), "SERIALIZABLE"))
                .isEmpty();
        assertThat(counts).contains("error 1213");
    }

    @Test
    void transactionThatLosesItsQuorumCommitsWhollyOrNotAtAll() throws Exception {
        assertThat(findViolations(Scenario.QUORUM_LOSS, StatementForms.ALL, ALL_CHOICES, "SERIALIZABLE"))
                .isEmpty();
        assertThat(counts).contains("error 1047");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REPEATABLE READ", "READ COMMITTED"})
    void lockingStatementsAreSerializableAtEveryLevel(String isolationLevel) throws Exception {
        List<String> forms = ImmutableList.<String>builder()
                .addAll(isolationLevel.equals("READ COMMITTED") ? StatementForms.ROW_LOCKING : StatementForms.LOCKING)
                .addAll(StatementForms.DELTAS)
                .build();
        assertThat(findViolations(Scenario.TWO_STATEMENTS, forms, scaleSampleCount(300), isolationLevel))
                .isEmpty();
    }

    /** Covers the scans that {@link StatementForms#ROW_LOCKING} omits. */
    @ParameterizedTest
    @ValueSource(strings = {"SET code|SET section", "section = 1|code = 20"})
    void lockingScansAreSerializableAtReadCommittedIfNoKeyEntersTheirGaps(String omittedFormsRegex) throws Exception {
        Pattern omitted = Pattern.compile("INTO seat|SET id|" + omittedFormsRegex);
        List<String> forms = StatementForms.LOCKING.stream()
                .filter(omitted.asPredicate().negate())
                .toList();
        assertThat(findViolations(Scenario.TWO_STATEMENTS, forms, scaleSampleCount(150), "READ COMMITTED"))
                .isEmpty();
    }

    @Test
    void oracleReportsTheWriteSkewOfSnapshotIsolation() throws Exception {
        List<String> forms =
                List.of("SELECT COUNT(*) FROM hold WHERE run = :run", "INSERT INTO hold VALUES (:run, :me, 1)");
        assertThat(findViolations(Scenario.ANTI_DEPENDENCY, forms, ALL_CHOICES, "REPEATABLE READ"))
                .singleElement()
                .asString()
                .contains("no serial order");
    }

    private static int scaleSampleCount(int sampleCount) {
        return sampleCount * Math.max(SCALE, 1);
    }

    /** Returns the first violation on each of the clusters that share the work. */
    private List<String> findViolations(
            Scenario scenario, List<String> forms, int maxChoiceCount, String isolationLevel) throws Exception {
        List<List<String>> allChoices = scenario.chooseForms(forms, maxChoiceCount, SEED);
        // The partition does not depend on the machine, so that a seed gives the same executions everywhere.
        int choicesPerCluster = Math.min(Math.ceilDiv(allChoices.size(), 12), MAX_CHOICES_PER_CLUSTER);
        List<Future<List<String>>> tasks = new ArrayList<>();
        for (List<List<String>> choices : Lists.partition(allChoices, choicesPerCluster)) {
            long seed = SEED + tasks.size();
            tasks.add(executor.submit(() -> {
                try (var checker = new InterleavingChecker(seed, isolationLevel, SCALE > 0)) {
                    List<String> violations = choices.stream()
                            .flatMap(choice -> checker.findViolation(scenario, choice).stream())
                            .limit(1)
                            .toList();
                    counts.addAll(checker.getCounts());
                    return violations;
                }
            }));
        }
        List<String> violations = new ArrayList<>();
        for (Future<List<String>> task : tasks) {
            violations.addAll(task.get());
        }
        System.out.printf("%s at %s: %s%n", scenario, isolationLevel, TreeMultiset.create(counts));
        return violations;
    }
}
