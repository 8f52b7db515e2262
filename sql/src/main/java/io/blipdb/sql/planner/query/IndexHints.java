package io.blipdb.sql.planner.query;

import io.blipdb.sql.binder.table.OutdatedValues;
import io.blipdb.sql.catalog.IndexLayout;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.TableReference;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Applies USE INDEX, FORCE INDEX and IGNORE INDEX. A hint applies to every use of the index, whatever its FOR says. */
final class IndexHints {
    private IndexHints() {}

    static List<IndexLayout> findUsableIndexes(Table table, List<TableReference.IndexHint> hints) {
        List<IndexLayout> visible = table.getLayout().getIndexLayouts().stream()
                .filter(layout -> layout.getIndex().visible())
                .toList();
        Set<IndexLayout> requested = new HashSet<>();
        Set<IndexLayout> ignored = new HashSet<>();
        for (TableReference.IndexHint hint : hints) {
            for (String name : hint.indexNames()) {
                IndexLayout index = visible.stream()
                        .filter(layout -> layout.getIndex().name().equalsIgnoreCase(name))
                        .findFirst()
                        .orElseThrow(() -> new SqlException(ErrorCode.KEY_DOES_NOT_EXITS, name, table.getName()));
                (hint.kind() == TableReference.IndexHintKind.IGNORE ? ignored : requested).add(index);
            }
        }
        boolean allowsAny = hints.stream().allMatch(hint -> hint.kind() == TableReference.IndexHintKind.IGNORE);
        return visible.stream()
                .filter(index -> (allowsAny || requested.contains(index)) && !ignored.contains(index))
                .filter(index -> !OutdatedValues.hasOutdatedKeys(table, index.getIndex()))
                .toList();
    }
}
