package io.blipdb.sql.function.aggregate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Operand;
import io.blipdb.sql.function.Call;
import io.blipdb.sql.parser.tree.VariableScope;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** GROUP_CONCAT. */
final class ConcatenationAccumulator implements Accumulator {
    private record Definition(
            Operand<List<String>> parts,
            List<SortKey> sortKeys,
            Comparator<Item> order,
            String separator,
            Collation collation) {}

    private record Item(String text, @Nullable Object[] sortValues) {}

    private final Definition definition;
    private final List<Item> items = new ArrayList<>();
    private long maxLengthBytes;
    private long totalLength;

    private ConcatenationAccumulator(Definition definition) {
        this.definition = definition;
    }

    static Aggregate createAggregate(Call call, List<SortKey> sortKeys, String separator) {
        Collation collation = call.resolveCollationFrom(0);
        Comparator<Item> order = (_, _) -> 0;
        for (int i = 0; i < sortKeys.size(); i++) {
            int keyIndex = i;
            Comparator<@Nullable Object> valueOrder =
                    Values.getComparator(sortKeys.get(i).expression().type());
            Comparator<Item> keyOrder =
                    (left, right) -> valueOrder.compare(left.sortValues()[keyIndex], right.sortValues()[keyIndex]);
            order = order.thenComparing(sortKeys.get(i).descending() ? keyOrder.reversed() : keyOrder);
        }
        Definition definition = new Definition(
                Operand.ofAll(call.convertFrom(0, index -> call.asResultString(index, collation))),
                sortKeys,
                order,
                separator,
                collation);
        return new Aggregate(
                SqlType.TEXT.withCollation(collation), true, () -> new ConcatenationAccumulator(definition));
    }

    @Override
    public long addRow(@Nullable Object[] row, EvaluationContext context) {
        if (items.isEmpty()) {
            Object limit = context.getSession()
                    .getSystemVariable(VariableScope.SESSION, "group_concat_max_len")
                    .value();
            maxLengthBytes = limit instanceof Long bytes && bytes >= 0 ? bytes : Long.MAX_VALUE;
        }
        List<String> parts = definition.parts().evaluate(row, context);
        if (parts == null || (definition.sortKeys().isEmpty() && totalLength > maxLengthBytes)) {
            return 0;
        }
        String text = String.join("", parts);
        long sizeBytes = Values.estimateSizeBytes(text);
        @Nullable Object[] sortValues = new Object[definition.sortKeys().size()];
        for (int i = 0; i < sortValues.length; i++) {
            sortValues[i] = definition.sortKeys().get(i).expression().evaluate(row, context);
            var _ = context.reserveElementMemory(definition, sizeBytes, sortValues[i]);
            sizeBytes += Values.estimateSizeBytes(sortValues[i]);
        }
        items.add(new Item(text, sortValues));
        totalLength += text.length();
        return sizeBytes;
    }

    @Override
    public @Nullable Object getResult(EvaluationContext context) {
        if (items.isEmpty()) {
            return null;
        }
        items.sort((left, right) -> {
            context.countComparisons(1);
            for (Object sortValue : left.sortValues()) {
                context.countRead(sortValue);
            }
            return definition.order().compare(left, right);
        });
        // A character has at least one byte, so the items after these are cut anyway.
        long length = -definition.separator().length();
        int itemCount = 0;
        while (itemCount < items.size() && length <= maxLengthBytes) {
            length += (long) definition.separator().length()
                    + items.get(itemCount++).text().length();
        }
        context.reserveValueMemory(definition, length);
        String text =
                items.stream().limit(itemCount).map(Item::text).collect(Collectors.joining(definition.separator()));
        int end = definition.collation().getCharacterSet().findPrefixEnd(text, maxLengthBytes);
        if (end < text.length()) {
            context.reportInvalidData(ErrorCode.CUT_VALUE_GROUP_CONCAT, items.size());
        }
        String result = text.substring(0, end);
        return definition.collation() == Collation.BINARY ? result.getBytes(ISO_8859_1) : result;
    }
}
