package io.blipdb.sql.executor.write;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.blipdb.sql.binder.table.TableExpressions;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.executor.write.load.DelimitedReader;
import io.blipdb.sql.executor.write.table.ColumnWriter;
import io.blipdb.sql.executor.write.table.WriteContext;
import io.blipdb.sql.executor.write.table.WriteContext.RowOrigin;
import io.blipdb.sql.expression.EvaluationContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.parser.tree.WriteStatement.FileFormat;
import io.blipdb.sql.parser.tree.WriteStatement.LoadData;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.TypedValue;
import io.blipdb.sql.type.convert.Conversions;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of LOAD DATA LOCAL. The file is split as bytes, held as a Latin-1 string, so that binary fields stay intact.
 *
 * @param format the delimiters, in the same representation
 */
public record FileSource(
        LoadData statement,
        FileFormat format,
        CharacterSet characterSet,
        List<FieldTarget> targets,
        Assignments assignments)
        implements InsertSource {
    private static final String BYTE_ORDER_MARK = new String("\uFEFF".getBytes(UTF_8), ISO_8859_1);

    public sealed interface FieldTarget {}

    public record ColumnTarget(ColumnWriter column) implements FieldTarget {}

    /** As an expression it is the field's text, whatever type the variable had when the statement was planned. */
    public record VariableTarget(String name, CharacterSet characterSet) implements FieldTarget, Expression {
        @Override
        public SqlType type() {
            return characterSet == CharacterSet.BINARY
                    ? SqlType.LONGBLOB
                    : SqlType.LONGTEXT.withCollation(characterSet.getDefaultCollation());
        }

        @Override
        public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
            return requireWellFormed(context.getSession().getUserVariable(name).value(), characterSet);
        }
    }

    @Override
    public Rows openRows(@Nullable Object[] frame, WriteContext context) {
        String content = readFile(context.getStatement());
        List<@Nullable String> fields = new ArrayList<>();
        long recordCount = 0;
        for (DelimitedReader counter = openReader(content); counter.readRecord(fields, targets.size()); recordCount++) {
            context.getStatement().countKeyedRow();
        }
        DelimitedReader reader = openReader(content);
        return new Rows(recordCount, RowOrigin.FILE, row -> {
            reader.readRecord(fields, targets.size());
            storeFields(fields, row, context);
            if (reader.isTruncated()) {
                context.getStatement().reportInvalidData(ErrorCode.WARN_TOO_MANY_RECORDS, context.getRowNumber());
            }
            System.arraycopy(row, 0, frame, assignments.frameOffset(), row.length);
            assignments.assignValues(frame, row, context);
        });
    }

    private String readFile(StatementContext context) {
        context.requireWorkerThread();
        try (InputStream input = context.openLocalFile(statement.fileName())) {
            String content = new String(input.readAllBytes(), ISO_8859_1);
            context.getMemoryAccount().reserve(content.length());
            return characterSet.isUnicode() && content.startsWith(BYTE_ORDER_MARK)
                    ? content.substring(BYTE_ORDER_MARK.length())
                    : content;
        } catch (IOException failure) {
            throw new UncheckedIOException("Cannot read the local file " + statement.fileName(), failure);
        }
    }

    private DelimitedReader openReader(String content) {
        DelimitedReader reader = new DelimitedReader(content, format);
        reader.skipLines(statement.ignoredLineCount());
        return reader;
    }

    private void storeFields(List<@Nullable String> fields, @Nullable Object[] row, WriteContext context) {
        for (int index = 0; index < targets.size(); index++) {
            boolean present = index < fields.size();
            String field = present ? fields.get(index) : null;
            switch (targets.get(index)) {
                case ColumnTarget(ColumnWriter column) ->
                    row[column.getPosition()] =
                            present ? convertField(field, column, context) : replaceMissingField(column, context);
                case VariableTarget variable -> {
                    Object value = field == null ? null : decodeField(field);
                    SqlType type = value instanceof byte[] ? SqlType.LONGBLOB : variable.type();
                    context.getStatement().getSession().setUserVariable(variable.name(), new TypedValue(type, value));
                }
            }
        }
    }

    private @Nullable Object convertField(@Nullable String field, ColumnWriter column, WriteContext context) {
        if (field == null && isRequiredTimestamp(column.getColumn())) {
            return computeCurrentTime(column, context);
        }
        if (field == null || CharMatcher.ascii().matchesAllOf(field)) {
            return column.convertValue(field, SqlType.LONGTEXT, context);
        }
        Object value = Conversions.isByteString(column.getColumn().type())
                ? field.getBytes(ISO_8859_1)
                : requireWellFormed(decodeField(field), characterSet);
        return column.convertValue(value, value instanceof byte[] ? SqlType.LONGBLOB : SqlType.LONGTEXT, context);
    }

    /** Returns the bytes of {@code field} unless they are text. */
    private Object decodeField(String field) {
        byte[] bytes = field.getBytes(ISO_8859_1);
        boolean isText = characterSet == CharacterSet.LATIN1
                || (characterSet != CharacterSet.BINARY && Utf8.isWellFormed(bytes));
        return isText ? characterSet.decode(bytes) : bytes;
    }

    /** Using malformed text is an error although LOCAL implies IGNORE, under which a column would drop the rest of it. */
    private static @Nullable Object requireWellFormed(@Nullable Object value, CharacterSet characterSet) {
        if (value instanceof byte[] bytes && characterSet != CharacterSet.BINARY) {
            throw characterSet.createMalformedTextError(bytes);
        }
        return value;
    }

    private static @Nullable Object replaceMissingField(ColumnWriter writer, WriteContext context) {
        context.getStatement().reportInvalidData(ErrorCode.WARN_TOO_FEW_RECORDS, context.getRowNumber());
        Column column = writer.getColumn();
        if (isRequiredTimestamp(column)) {
            return computeCurrentTime(writer, context);
        }
        return column.nullable() && writer.getConstantDefault() == null ? null : writer.getSubstituteValue();
    }

    private static boolean isRequiredTimestamp(Column column) {
        return column.type().kind() == TypeKind.TIMESTAMP && !column.nullable();
    }

    private static @Nullable Object computeCurrentTime(ColumnWriter writer, WriteContext context) {
        String call = ValueSource.formatCurrentTimestamp(writer.getColumn().type());
        return writer.evaluateValue(TableExpressions.bindText(call, List.of()), new Object[0], context);
    }
}
