package io.blipdb.sql.planner.optimizer;

import io.blipdb.sql.executor.scan.IntervalCondition;
import io.blipdb.sql.executor.scan.PointCondition;
import io.blipdb.sql.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** A consequence of a SQL condition in disjunctive normal form: all predicates of at least one alternative hold. */
public record Restriction(List<List<ColumnPredicate>> alternatives) {
    /** The restriction that every row satisfies. */
    public static final Restriction NONE = new Restriction(List.of(List.of()));

    /** The number of AND operands that are analyzed. Omitting the others is safe and keeps planning linear. */
    static final int MAXIMUM_CONJUNCTION_SIZE = 64;

    private static final int MAXIMUM_PRODUCT_SIZE = 64;

    public static Restriction of(ColumnPredicate predicate) {
        return new Restriction(List.of(List.of(predicate)));
    }

    public static Restriction ofAny(List<Restriction> restrictions) {
        return ofAlternatives(restrictions.stream().flatMap(restriction -> restriction.alternatives.stream()));
    }

    /** Returns the conjunction, without the operands that would make it too large. */
    public static Restriction ofAll(List<Restriction> restrictions) {
        List<ColumnPredicate> common = new ArrayList<>();
        Restriction product = NONE;
        for (Restriction restriction : restrictions) {
            if (!restriction.isDisjunction()) {
                common.addAll(restriction.alternatives.getFirst());
            } else if (!product.isDisjunction()
                    || (long) product.alternatives.size() * restriction.alternatives.size() <= MAXIMUM_PRODUCT_SIZE) {
                product = product.multiplyBy(restriction);
            }
        }
        return product.multiplyBy(new Restriction(
                List.of(common.stream().limit(MAXIMUM_CONJUNCTION_SIZE).toList())));
    }

    private static Restriction ofAlternatives(Stream<List<ColumnPredicate>> alternatives) {
        List<List<ColumnPredicate>> list = alternatives.toList();
        return list.stream().anyMatch(List::isEmpty) ? NONE : new Restriction(list);
    }

    private Restriction multiplyBy(Restriction other) {
        return ofAlternatives(alternatives.stream()
                .flatMap(left -> other.alternatives.stream()
                        .map(right ->
                                Stream.concat(left.stream(), right.stream()).toList())));
    }

    public boolean isDisjunction() {
        return alternatives.size() > 1;
    }

    public boolean isEmpty() {
        return alternatives.getFirst().isEmpty();
    }

    /** Returns the weaker restriction that consists of the predicates that satisfy {@code filter}. */
    public Restriction retainPredicates(Predicate<ColumnPredicate> filter) {
        return ofAlternatives(alternatives.stream()
                .map(predicates -> predicates.stream().filter(filter).toList()));
    }

    Restriction removePredicates(Predicate<ColumnPredicate> filter) {
        return streamPredicates().anyMatch(filter) ? retainPredicates(filter.negate()) : this;
    }

    /** Returns the restriction of {@code guard OR this}, where {@code guard} is constant during an execution. */
    public Restriction addGuard(Expression guard) {
        IntervalCondition condition = IntervalCondition.ofGuard(guard);
        List<ColumnPredicate> guarded = streamPredicates()
                .map(ColumnPredicate::slot)
                .distinct()
                .map(slot -> new ColumnPredicate(slot, condition, Dependencies.NONE))
                .toList();
        return ofAlternatives(Stream.concat(alternatives.stream(), Stream.of(guarded)));
    }

    Restriction mapPredicates(UnaryOperator<ColumnPredicate> mapping) {
        return ofAlternatives(alternatives.stream()
                .map(predicates -> predicates.stream().map(mapping).toList()));
    }

    Stream<ColumnPredicate> streamPredicates() {
        return alternatives.stream().flatMap(List::stream);
    }

    /** Guesses the fraction of rows that satisfy this restriction, where no index statistics apply. */
    double estimateSelectivity(ToDoubleFunction<ColumnPredicate> equalitySelectivity) {
        double total = 0;
        for (List<ColumnPredicate> predicates : alternatives) {
            double selectivity = 1;
            for (ColumnPredicate predicate : predicates) {
                selectivity *= switch (predicate.condition()) {
                    case PointCondition point ->
                        Math.min(0.5, equalitySelectivity.applyAsDouble(predicate) * point.estimateValueCount());
                    case IntervalCondition interval -> interval.estimateSelectivity();
                };
            }
            total += selectivity;
        }
        return Math.min(0.5, total);
    }
}
