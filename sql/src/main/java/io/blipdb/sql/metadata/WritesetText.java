package io.blipdb.sql.metadata;

import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.blipdb.replication.Cursor;
import io.blipdb.replication.Keys;
import io.blipdb.replication.Transaction;
import io.blipdb.replication.certification.GuardedDelta;
import io.blipdb.sql.catalog.CatalogCodec;
import io.blipdb.sql.catalog.CatalogKeys;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.RowDecoder;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.Table;
import io.blipdb.sql.catalog.TableDefinition;
import io.blipdb.sql.executor.write.delta.RowDelta;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes consecutive writesets to an operator, with one line for each changed row or catalog record. */
public final class WritesetText {
    private final Map<Integer, Table> tablesByKeyspaceId = new HashMap<>();
    private final Function<byte[], byte @Nullable []> currentValueReader;
    private final Consumer<String> output;

    /**
     * @param tableRecords the encoded definitions of the current tables; those in the writesets take precedence
     * @param currentValueReader supplies the row of a deletion whose key does not contain the key's values
     */
    public WritesetText(
            List<byte[]> tableRecords,
            Function<byte[], byte @Nullable []> currentValueReader,
            Consumer<String> output) {
        this.currentValueReader = currentValueReader;
        this.output = output;
        tableRecords.forEach(this::addTable);
    }

    /** Returns the {@code tableRecords} of the snapshot of {@code transaction}. */
    public static List<byte[]> readTableRecords(Transaction transaction) {
        List<byte[]> records = new ArrayList<>();
        try (Cursor cursor = transaction.scanCatalog(
                Keys.getKeyspaceStart(Keys.CATALOG_KEYSPACE_ID), Keys.getKeyspaceEnd(Keys.CATALOG_KEYSPACE_ID))) {
            while (cursor.next()) {
                if (CatalogKeys.isTableKey(cursor.getKey())) {
                    records.add(cursor.getValue());
                }
            }
        }
        return records;
    }

    /** {@code value} is null for a deletion. A table's definition must precede its rows. */
    public void describeWrite(byte[] key, byte @Nullable [] value) {
        if (Keys.getKeyspaceId(key) == Keys.CATALOG_KEYSPACE_ID) {
            describeCatalogChange(key, value);
        } else if (value == null) {
            describeRowChange(
                    key, null, table -> "delete %s %s".formatted(formatName(table), formatDeletedRow(table, key)));
        } else {
            describeRowChange(
                    key, value, table -> "write %s %s".formatted(formatName(table), formatStoredRow(table, value)));
        }
    }

    public void describeRangeDeletion(byte[] firstKey) {
        describeRowChange(firstKey, null, table -> "delete a range of rows of " + formatName(table));
    }

    public void describeDelta(GuardedDelta delta) {
        describeRowChange(delta.key(), delta.result(), table -> formatDelta(table, delta));
    }

    @CanIgnoreReturnValue
    private Table addTable(byte[] record) {
        var table = new Table(CatalogCodec.decodeRecord(record, TableDefinition.class));
        table.getIndexes().forEach(index -> tablesByKeyspaceId.put(index.keyspaceId(), table));
        return table;
    }

    /** Only tables are shown with their content, since other records can hold credentials. */
    private void describeCatalogChange(byte[] key, byte @Nullable [] value) {
        String description = CatalogKeys.describeKey(key);
        if (value != null && CatalogKeys.isTableKey(key)) {
            Table table = addTable(value);
            output.accept("define table %s %s"
                    .formatted(
                            formatName(table),
                            SqlQuoting.quoteIdentifiers(table.getDeclaredColumns().stream()
                                    .map(Column::name)
                                    .toList())));
        } else if (description != null) {
            output.accept((value == null ? "drop " : "define ") + description);
        }
    }

    /** Omits index entries and the internal keyspaces, which follow from the rows. */
    private void describeRowChange(byte[] key, byte @Nullable [] value, Function<Table, String> formatter) {
        int keyspaceId = Keys.getKeyspaceId(key);
        Table table = tablesByKeyspaceId.get(keyspaceId);
        if (table != null && table.getPrimaryIndex().keyspaceId() == keyspaceId) {
            output.accept(formatter.apply(table));
        } else if (table == null && keyspaceId >= Keys.FIRST_USER_KEYSPACE_ID) {
            output.accept("in a table or index that was since dropped or copied: key %s, %s"
                    .formatted(
                            ColumnText.formatHexadecimal(key),
                            value == null ? "deleted" : "value " + ColumnText.formatHexadecimal(value)));
        }
    }

    /** Other transactions may have changed the same counters, so only the increments are certain. */
    private static String formatDelta(Table table, GuardedDelta delta) {
        String increments = delta.steps().stream()
                .flatMap(step -> RowDelta.decode(step).steps().stream())
                .flatMap(step -> step instanceof RowDelta.Increment increment
                        ? formatIncrement(table, increment)
                        : Stream.empty())
                .collect(joining(", "));
        return "increment %s (%s), which gave %s on its node"
                .formatted(formatName(table), increments, formatStoredRow(table, delta.result()));
    }

    private static Stream<String> formatIncrement(Table table, RowDelta.Increment increment) {
        return table.getColumns().stream()
                .filter(column -> column.slot() == increment.slot())
                .map(column -> SqlQuoting.quoteIdentifier(column.name()) + " by "
                        + BigDecimal.valueOf(increment.amount(), column.type().scale())
                                .toPlainString());
    }

    private String formatDeletedRow(Table table, byte[] key) {
        BitSet positions = new BitSet();
        table.getPrimaryIndex().getColumnPositions().forEach(positions::set);
        RowDecoder decoder = table.hasHiddenPrimaryKey()
                ? null
                : table.getLayout().getPrimaryLayout().createCoveringDecoder(positions);
        if (decoder != null) {
            @Nullable Object[] row = new Object[table.getColumns().size()];
            decoder.decode(key, new byte[0], row, 0);
            return formatRow(table, row, positions::get);
        }
        byte[] value = currentValueReader.apply(key);
        return value == null ? "with the key " + ColumnText.formatHexadecimal(key) : formatStoredRow(table, value);
    }

    private static String formatStoredRow(Table table, byte[] value) {
        return formatRow(
                table,
                table.getLayout().decodeRow(value),
                position -> !table.getColumns().get(position).isHidden());
    }

    private static String formatRow(Table table, @Nullable Object[] row, IntPredicate isIncluded) {
        return IntStream.range(0, row.length)
                .filter(isIncluded)
                .mapToObj(position -> formatColumn(table.getColumns().get(position), row[position]))
                .collect(joining(", ", "(", ")"));
    }

    private static String formatColumn(Column column, @Nullable Object value) {
        return SqlQuoting.quoteIdentifier(column.name()) + " = "
                + (value == null ? "NULL" : ColumnText.formatLiteral(column.type(), value, ZoneOffset.UTC));
    }

    private static String formatName(Table table) {
        return SqlQuoting.quoteName(table.getQualifiedName(), null);
    }
}
