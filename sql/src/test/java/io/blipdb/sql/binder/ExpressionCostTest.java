package io.blipdb.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.sun.management.ThreadMXBean;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.expression.RowValue;
import io.blipdb.sql.expression.StrictEvaluationContext;
import io.blipdb.sql.parser.tree.ExpressionNode;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import io.blipdb.sql.type.json.JsonReader;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Gives every function and operator the arguments that amplify work and memory. Between two reports to its context, an evaluation
 * may cost only in proportion to its arguments and its charge. Quadratic cost exceeds the bounds many times over.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExpressionCostTest {
    private static final int LENGTH = 200_000;

    /** Includes garbage, such as that of formatting each character. */
    private static final long MAX_UNCHARGED_BYTES = 1000L * LENGTH;

    /** A loop that neither allocates nor reports can be seen only by its CPU time, which other processes do not change. */
    private static final Duration MAX_UNREPORTED_CPU_TIME = Duration.ofSeconds(3);

    private static final long MEMORY_BUDGET_BYTES = 8 << 20;
    private static final long STEP_BUDGET = 200_000;
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private static final ImmutableMap<String, Object> COLUMNS = ImmutableMap.<String, Object>builder()
            .put("letters", "a".repeat(LENGTH))
            .put("near_match", "a".repeat(LENGTH / 2) + "b")
            .put("digits", "9".repeat(LENGTH))
            .put("commas", ",".repeat(LENGTH))
            .put("marks", "a" + "\u0301".repeat(LENGTH))
            .put("references_text", "$0".repeat(LENGTH / 2))
            .put("any_text", ".*")
            .put("empty_loops", "((((){1000}){1000}){1000}){1000}")
            .put("path_text", "$**[*]")
            .put("all_text", "all")
            .put("pattern_text", "%")
            .put("document", parseDocument("{\"" + "k".repeat(40_000) + "\": [" + "\"x\",".repeat(40_000) + "1]}"))
            .put("ones", parseDocument("[" + "1,".repeat(40_000) + "1]"))
            .put("twos", parseDocument("[" + "2,".repeat(40_000) + "2]"))
            .put("large_number", (long) Integer.MAX_VALUE)
            .put("negative_number", (long) Integer.MIN_VALUE)
            .buildOrThrow();
    private static final List<String> NAMES = COLUMNS.keySet().asList();
    private static final List<String> FIRST_ARGUMENTS =
            List.of("letters", "near_match", "digits", "marks", "document", "ones", "large_number");
    private static final List<String> SECOND_ARGUMENTS = List.of(
            "letters",
            "near_match",
            "commas",
            "any_text",
            "empty_loops",
            "path_text",
            "all_text",
            "twos",
            "large_number",
            "negative_number");
    private static final List<String> THIRD_ARGUMENTS = List.of("references_text", "pattern_text", "large_number");

    private static final class MeteredContext extends StrictEvaluationContext {
        private final IdentityHashMap<Object, Long> chargedBytesByProducer = new IdentityHashMap<>();
        private final IdentityHashMap<Object, Object> executionCache = new IdentityHashMap<>();
        private long chargedBytes;
        private long stepCount;
        private long reviewedStepCount;
        private long reportAllocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
        private long reportCpuNanos = THREADS.getCurrentThreadCpuTime();
        private long maxUnchargedBytes;
        private long maxUnreportedNanos;

        MeteredContext() {
            super(ZoneOffset.UTC, Instant.EPOCH, _ -> false);
        }

        @Override
        public boolean isStrict() {
            return false;
        }

        @Override
        public Map<Object, Object> getExecutionCache() {
            return executionCache;
        }

        @Override
        public void reserveValueMemory(Object producer, long sizeBytes) {
            long growthBytes = Math.max(0, sizeBytes - chargedBytesByProducer.getOrDefault(producer, 0L));
            chargedBytesByProducer.merge(producer, sizeBytes, Math::max);
            chargedBytes += VALUE_COPY_COUNT * growthBytes;
            if (chargedBytes > MEMORY_BUDGET_BYTES) {
                throw new SqlException(ErrorCode.OUT_OF_SORTMEMORY);
            }
            countComparisons(sizeBytes / BYTES_PER_COMPARISON);
        }

        @Override
        public void countComparisons(long comparisonCount) {
            stepCount += comparisonCount;
            if (stepCount - reviewedStepCount > COMPARISONS_PER_REPORT) {
                endInterval();
            }
            if (stepCount > STEP_BUDGET) {
                throw new SqlException(ErrorCode.QUERY_TIMEOUT);
            }
        }

        void endInterval() {
            long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
            long cpuNanos = THREADS.getCurrentThreadCpuTime();
            maxUnchargedBytes = Math.max(maxUnchargedBytes, allocatedBytes - reportAllocatedBytes);
            maxUnreportedNanos = Math.max(maxUnreportedNanos, cpuNanos - reportCpuNanos);
            reportAllocatedBytes = allocatedBytes;
            reportCpuNanos = cpuNanos;
            reviewedStepCount = stepCount;
        }
    }

    static Stream<String> listOperations() {
        return Stream.concat(
                ExpressionTemplates.listFunctionNames().stream().map(name -> name + "(%s)"),
                ExpressionTemplates.listOperators().stream());
    }

    @ParameterizedTest
    @MethodSource("listOperations")
    void unreportedCostIsProportionalToTheArguments(String template) {
        for (String text : listExpressions(template)) {
            Expression expression = tryBind(text);
            if (expression != null) {
                MeteredContext context = evaluateWithinBudget(expression);

                assertThat(context.maxUnchargedBytes).as(text).isLessThan(MAX_UNCHARGED_BYTES);
                assertThat(Duration.ofNanos(context.maxUnreportedNanos))
                        .as(text)
                        .isLessThan(MAX_UNREPORTED_CPU_TIME);
            }
        }
    }

    private static List<String> listExpressions(String template) {
        if (!template.endsWith("(%s)")) {
            return template.contains("%2$s")
                    ? Lists.transform(
                            Lists.cartesianProduct(FIRST_ARGUMENTS, SECOND_ARGUMENTS),
                            pair -> template.formatted(pair.toArray()))
                    : Lists.transform(NAMES, template::formatted);
        }
        Stream<List<String>> longLists = Stream.of("letters", "path_text", "document")
                .map(name -> Stream.concat(Stream.of("document"), Collections.nCopies(2000, name).stream())
                        .toList());
        return Stream.concat(
                        Stream.of(
                                        List.of(NAMES),
                                        List.of(FIRST_ARGUMENTS, SECOND_ARGUMENTS),
                                        List.of(FIRST_ARGUMENTS, SECOND_ARGUMENTS, THIRD_ARGUMENTS))
                                .flatMap(choices -> Lists.cartesianProduct(choices).stream()),
                        longLists)
                .map(arguments -> template.formatted(String.join(",", arguments)))
                .toList();
    }

    /** Returns null if the operation does not take these arguments. */
    private static @Nullable Expression tryBind(String text) {
        try {
            return TableExpressions.bindText(text, ExpressionCostTest::bindColumn);
        } catch (SqlException _) {
            return null;
        }
    }

    private static @Nullable Expression bindColumn(ExpressionNode node) {
        if (!(node instanceof ExpressionNode.ColumnReference column)) {
            return null;
        }
        Object value = COLUMNS.get(column.name());
        SqlType type = value instanceof String ? SqlType.LONGTEXT : Values.inferType(value, Collation.DEFAULT);
        return new RowValue(NAMES.indexOf(column.name()), type, true);
    }

    private static MeteredContext evaluateWithinBudget(Expression expression) {
        var context = new MeteredContext();
        try {
            var _ = expression.evaluate(COLUMNS.values().toArray(), context);
        } catch (SqlException _) {
            // An invalid argument or an exhausted budget ends the evaluation, whose cost is checked either way.
        }
        context.endInterval();
        return context;
    }

    private static Object parseDocument(String text) {
        return JsonReader.parseArgument(text, 1, "");
    }
}
