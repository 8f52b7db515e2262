package io.blipdb.sql.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.catalog.Column;
import io.blipdb.sql.catalog.SqlQuoting;
import io.blipdb.sql.catalog.ValueSource;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeFamily;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.convert.TextFormat;
import java.time.ZoneId;
import java.util.HexFormat;

/** Formats column definitions and stored values as MySQL's metadata shows them. */
final class ColumnText {
    private ColumnText() {}

    /** Returns the column's line of SHOW CREATE TABLE. */
    static String formatDefinition(Column column, Collation tableCollation, ZoneId timeZone) {
        StringBuilder text = new StringBuilder(SqlQuoting.quoteIdentifier(column.name()) + " " + column.type()
                + formatCollation(column.type(), tableCollation));
        if (column.isGenerated()) {
            boolean stored = column.source().kind() == ValueSource.Kind.GENERATED_STORED;
            text.append(" GENERATED ALWAYS AS (")
                    .append(column.source().expression())
                    .append(stored ? ") STORED" : ") VIRTUAL");
        }
        if (!column.nullable() || column.type().kind() == TypeKind.TIMESTAMP) {
            text.append(column.nullable() ? " NULL" : " NOT NULL");
        }
        text.append(formatSource(column, timeZone));
        if (column.onUpdateExpression() != null) {
            text.append(" ON UPDATE ").append(column.onUpdateExpression());
        }
        if (!column.isVisible()) {
            text.append(" /*!80023 INVISIBLE */");
        }
        return text.append(formatComment(" COMMENT ", column.comment())).toString();
    }

    static String formatComment(String prefix, String comment) {
        return comment.isEmpty() ? "" : prefix + SqlQuoting.quoteString(comment);
    }

    /** Returns the unquoted text of a stored value. */
    static String formatValue(SqlType type, Object value, ZoneId timeZone) {
        if (value instanceof byte[] bytes) {
            return formatHexadecimal(bytes);
        }
        return type.kind() == TypeKind.BIT
                ? "b'" + Long.toBinaryString((Long) value) + "'"
                : TextFormat.formatValue(type, value, timeZone);
    }

    static String formatHexadecimal(byte[] bytes) {
        return bytes.length == 0 ? "" : "0x" + HexFormat.of().withUpperCase().formatHex(bytes);
    }

    private static String formatCollation(SqlType type, Collation tableCollation) {
        Collation collation = type.collation().getNamedCollation();
        if (collation.belongsToType()) {
            return collation == Collation.BINARY_MEMBERS && tableCollation != Collation.BINARY
                    ? " CHARACTER SET binary"
                    : "";
        }
        CharacterSet characterSet = collation.getCharacterSet();
        if (type.family() != TypeFamily.STRING
                || (collation == tableCollation && collation == characterSet.getDefaultCollation())) {
            return "";
        }
        return (collation == tableCollation ? "" : " CHARACTER SET " + characterSet.getName()) + " COLLATE "
                + collation.getName();
    }

    private static String formatSource(Column column, ZoneId timeZone) {
        ValueSource source = column.source();
        return switch (source.kind()) {
            case NONE -> !column.lacksDefault() && !column.type().isLargeObject() ? " DEFAULT NULL" : "";
            case CONSTANT ->
                " DEFAULT " + formatLiteral(column.type(), requireNonNull(column.decodeConstantDefault()), timeZone);
            case EXPRESSION ->
                " DEFAULT "
                        + (source.isCurrentTimestamp(column.type())
                                ? source.expression()
                                : "(" + source.expression() + ")");
            case AUTO_INCREMENT -> " AUTO_INCREMENT";
            case GENERATED_STORED, GENERATED_VIRTUAL, ROW_ID -> "";
        };
    }

    static String formatLiteral(SqlType type, Object value, ZoneId timeZone) {
        if (value instanceof byte[] bytes) {
            String text = new String(bytes, UTF_8);
            return CharMatcher.ascii().matchesAllOf(text) ? SqlQuoting.quoteString(text) : formatHexadecimal(bytes);
        }
        String text = formatValue(type, value, timeZone);
        return type.kind() == TypeKind.BIT ? text : SqlQuoting.quoteString(text);
    }
}
