package io.blipdb.sql.ddl.table;

import com.google.common.collect.Lists;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.Index;
import io.blipdb.sql.catalog.IndexPart;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.TableElement.IndexedColumn;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import java.util.Comparator;
import java.util.List;

/** Validates the indexes of a table, within InnoDB's limits, and resolves their columns. */
public final class IndexRules {
    private static final int MAX_INDEX_COUNT = 64;
    private static final int MAX_PART_COUNT = 16;
    private static final int UNASSIGNED_KEYSPACE_ID = -1;

    private IndexRules() {}

    /** Returns the indexes, without keyspaces, in MySQL's order, which decides the key that error 1062 names. */
    static List<Index> resolveIndexes(List<IndexDraft> drafts, List<Column> columns) {
        if (drafts.size() > MAX_INDEX_COUNT) {
            throw new SqlException(ErrorCode.TOO_MANY_KEYS, MAX_INDEX_COUNT);
        }
        Identifiers.checkDistinct(Lists.transform(drafts, IndexDraft::name), ErrorCode.DUP_KEYNAME);
        List<Index> indexes = drafts.stream()
                .map(draft -> resolveIndex(draft, columns))
                .sorted(Comparator.comparingInt(index -> getRank(index, columns)))
                .toList();
        long autoIncrementCount =
                columns.stream().filter(Column::isAutoIncrement).count();
        boolean leadsIndex = indexes.stream()
                .anyMatch(index ->
                        columns.get(index.parts().getFirst().columnPosition()).isAutoIncrement());
        if (autoIncrementCount > (leadsIndex ? 1 : 0)) {
            throw new SqlException(ErrorCode.WRONG_AUTO_KEY);
        }
        return indexes;
    }

    private static int getRank(Index index, List<Column> columns) {
        if (index.isPrimary()) {
            return 0;
        }
        if (!index.unique()) {
            return Integer.MAX_VALUE;
        }
        boolean nullable = index.parts().stream()
                .anyMatch(part -> columns.get(part.columnPosition()).nullable());
        boolean prefixed = index.parts().stream().anyMatch(part -> part.prefixLength() > 0);
        return 1 + (nullable ? 2 : 0) + (prefixed ? 1 : 0);
    }

    private static Index resolveIndex(IndexDraft draft, List<Column> columns) {
        if (draft.columns().size() > MAX_PART_COUNT) {
            throw new SqlException(ErrorCode.TOO_MANY_KEY_PARTS, MAX_PART_COUNT);
        }
        if (draft.isPrimary() && !draft.visible()) {
            throw new SqlException(ErrorCode.PK_INDEX_CANT_BE_INVISIBLE);
        }
        Identifiers.checkDistinct(draft.getColumnNames(), ErrorCode.DUP_FIELDNAME);
        // As in MariaDB, a unique key can be as long as its columns.
        boolean allowsLongKey = draft.unique() && !draft.isPrimary();
        List<IndexPart> parts = draft.columns().stream()
                .map(column -> resolvePart(column, columns, allowsLongKey))
                .toList();
        if (!allowsLongKey && IndexPart.isLongKey(parts, columns)) {
            throw new SqlException(ErrorCode.TOO_LONG_KEY, IndexPart.MAX_KEY_BYTES);
        }
        return new Index(
                draft.name(),
                UNASSIGNED_KEYSPACE_ID,
                draft.unique(),
                parts,
                draft.visible(),
                draft.implicit(),
                draft.comment(),
                List.of());
    }

    private static IndexPart resolvePart(IndexedColumn column, List<Column> columns, boolean allowsLongKey) {
        int position = Identifiers.findByName(columns, Column::name, column.name());
        if (position < 0) {
            throw new SqlException(ErrorCode.KEY_COLUMN_DOES_NOT_EXITS, column.name());
        }
        SqlType type = columns.get(position).type();
        int prefixLength = column.prefixLength();
        if (type.kind() == TypeKind.JSON) {
            throw new SqlException(ErrorCode.JSON_USED_AS_KEY, column.name());
        }
        if (type.isLargeObject()) {
            if (prefixLength == 0 && !allowsLongKey) {
                throw new SqlException(ErrorCode.BLOB_KEY_WITHOUT_LENGTH, column.name());
            }
            return new IndexPart(position, prefixLength, column.descending());
        }
        if (prefixLength > 0 && (!type.isString() || type.hasMembers() || prefixLength > type.length())) {
            throw new SqlException(ErrorCode.WRONG_SUB_KEY);
        }
        return new IndexPart(position, prefixLength == type.length() ? 0 : prefixLength, column.descending());
    }
}
