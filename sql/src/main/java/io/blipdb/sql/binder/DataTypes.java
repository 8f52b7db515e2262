package io.blipdb.sql.binder;

import com.google.common.base.CharMatcher;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ParsePhaseException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.type.CharacterSet;
import io.blipdb.sql.type.Collation;
import io.blipdb.sql.type.SqlType;
import io.blipdb.sql.type.TypeKind;
import io.blipdb.sql.type.Values;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Validates a data type as written and fills in its defaults. */
public final class DataTypes {
    private static final int MAX_CHAR_LENGTH = 255;
    private static final int MAX_DISPLAY_WIDTH = 255;
    private static final int DEFAULT_DECIMAL_PRECISION = 10;

    private final DataType syntax;
    private final String columnName;

    private DataTypes(DataType syntax, String columnName) {
        this.syntax = syntax;
        this.columnName = columnName;
    }

    /** Returns the type of the column {@code columnName}; {@code defaultCollation} is that of its table. */
    public static SqlType resolve(DataType syntax, Collation defaultCollation, String columnName) {
        SqlType type = new DataTypes(syntax, columnName).resolveType(getCollation(syntax, defaultCollation));
        if (!syntax.zerofill() || type.kind() == TypeKind.YEAR) {
            return type;
        }
        Long width = syntax.length();
        return type.withZerofillWidth(
                (int) (type.isInteger() && width != null && width > 0 ? width : type.getDisplayLength()));
    }

    /** Returns the collation that optional CHARACTER SET and COLLATE clauses select. */
    public static Collation resolveCollation(
            @Nullable String characterSetName, @Nullable String collationName, Collation defaultCollation) {
        CharacterSet characterSet = characterSetName == null ? null : CharacterSet.forName(characterSetName);
        if (collationName == null) {
            return characterSet == null ? defaultCollation : characterSet.getDefaultCollation();
        }
        Collation collation = Collation.forName(collationName);
        if (characterSet != null && characterSet != collation.getCharacterSet()) {
            throw new ParsePhaseException(
                    ErrorCode.COLLATION_CHARSET_MISMATCH, collation.getName(), characterSet.getName());
        }
        return collation;
    }

    /** Returns the result type of a CAST. A string without a length gets one that holds every {@code source} value. */
    static SqlType resolveCastTarget(DataType syntax, Collation connectionCollation, SqlType source) {
        if (syntax.name() != DataType.Name.CHAR && syntax.name() != DataType.Name.BINARY) {
            return resolve(syntax, connectionCollation, "CAST");
        }
        Collation collation =
                syntax.name() == DataType.Name.BINARY ? Collation.BINARY : getCollation(syntax, connectionCollation);
        if (syntax.length() == null) {
            return SqlType.ofString(
                    source.getDisplayLength()
                            * (collation == Collation.BINARY
                                    ? source.collation().getCharacterSet().getMaxBytesPerCharacter()
                                    : 1),
                    collation);
        }
        // A binary result is padded to its length, so the limit bounds an allocation.
        long maxLength = collation == Collation.BINARY ? SqlType.MEDIUM_LOB_BYTES : Integer.MAX_VALUE;
        return SqlType.ofVarchar(
                new DataTypes(syntax, "CAST").getLength(0, maxLength, ErrorCode.TOO_BIG_DISPLAYWIDTH), collation);
    }

    private static Collation getCollation(DataType syntax, Collation defaultCollation) {
        Collation declared = resolveCollation(syntax.characterSet(), syntax.collation(), defaultCollation);
        return syntax.binaryCollation() ? declared.getCharacterSet().getBinaryCollation() : declared;
    }

    private SqlType resolveType(Collation collation) {
        return switch (syntax.name()) {
            case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT -> resolveInteger();
            case DECIMAL -> resolveDecimal();
            case FLOAT, DOUBLE -> resolveFloatingPoint().withUnsigned(syntax.unsigned());
            case BIT -> SqlType.ofBit(Math.max(1, getLength(1, Long.SIZE, ErrorCode.TOO_BIG_DISPLAYWIDTH)));
            case CHAR -> resolveChar(collation);
            case BINARY -> resolveChar(Collation.BINARY);
            case VARCHAR -> resolveVarchar(collation);
            case VARBINARY -> resolveVarchar(Collation.BINARY);
            case TINYTEXT, TEXT, MEDIUMTEXT, LONGTEXT -> resolveLargeObject(collation);
            case TINYBLOB, BLOB, MEDIUMBLOB, LONGBLOB -> resolveLargeObject(Collation.BINARY);
            case ENUM ->
                SqlType.ofEnum(resolveMembers(collation, 0xFFFF, ErrorCode.TOO_BIG_ENUM), toMemberCollation(collation));
            case SET ->
                SqlType.ofSet(
                        resolveMembers(collation, Long.SIZE, ErrorCode.TOO_BIG_SET), toMemberCollation(collation));
            case UUID, INET4, INET6 -> {
                Collation own = Collation.valueOf(syntax.name().name());
                yield SqlType.ofChar(
                        Objects.requireNonNull(own.findBinaryFormat()).getMaxTextLength(), own);
            }
            case DATE -> SqlType.DATE;
            case TIME, DATETIME, TIMESTAMP -> SqlType.of(getKind(), 0, getPrecision(SqlType.MAX_TEMPORAL_SCALE));
            case YEAR -> SqlType.YEAR;
            case JSON -> SqlType.JSON;
            case POINT -> SqlType.POINT;
        };
    }

    private SqlType resolveInteger() {
        int displayWidth = getLength(0, MAX_DISPLAY_WIDTH, ErrorCode.TOO_BIG_DISPLAYWIDTH);
        return displayWidth == 1 && getKind() == TypeKind.TINYINT && !syntax.unsigned()
                ? SqlType.BOOLEAN
                : SqlType.ofInteger(getKind(), syntax.unsigned());
    }

    private SqlType resolveDecimal() {
        int precision = getPrecision(SqlType.MAX_DECIMAL_PRECISION);
        return SqlType.ofDecimal(precision == 0 ? DEFAULT_DECIMAL_PRECISION : precision, getScale(precision))
                .withUnsigned(syntax.unsigned());
    }

    private SqlType resolveFloatingPoint() {
        if (syntax.scale() != null) {
            int digitCount = getLength(0, MAX_DISPLAY_WIDTH, ErrorCode.TOO_BIG_DISPLAYWIDTH);
            return SqlType.of(getKind(), digitCount, getScale(digitCount));
        }
        int mantissaBits = getLength(0, Double.PRECISION, ErrorCode.WRONG_FIELD_SPEC);
        return getKind() == TypeKind.FLOAT && mantissaBits <= Float.PRECISION ? SqlType.FLOAT : SqlType.DOUBLE;
    }

    private SqlType resolveChar(Collation collation) {
        return SqlType.ofChar(getLength(1, MAX_CHAR_LENGTH, ErrorCode.TOO_BIG_FIELDLENGTH), collation);
    }

    private SqlType resolveVarchar(Collation collation) {
        long maxLength = SqlType.LOB_BYTES / collation.getCharacterSet().getMaxBytesPerCharacter();
        long length = Objects.requireNonNullElse(syntax.length(), 1L);
        if (length > maxLength) {
            // The limit depends on the table's character set, which MySQL's parser does not know.
            throw new SqlException(ErrorCode.TOO_BIG_FIELDLENGTH, columnName, maxLength);
        }
        return SqlType.ofVarchar(length, collation);
    }

    private SqlType resolveLargeObject(Collation collation) {
        Long length = syntax.length();
        return SqlType.ofText(
                switch (syntax.name()) {
                    case TINYTEXT, TINYBLOB -> SqlType.TINY_LOB_BYTES;
                    case MEDIUMTEXT, MEDIUMBLOB -> SqlType.MEDIUM_LOB_BYTES;
                    case LONGTEXT, LONGBLOB -> SqlType.LONG_LOB_BYTES;
                    default ->
                        length == null || length == 0
                                ? SqlType.LOB_BYTES
                                : length * collation.getCharacterSet().getMaxBytesPerCharacter();
                },
                collation);
    }

    private static Collation toMemberCollation(Collation collation) {
        return collation == Collation.BINARY ? Collation.BINARY_MEMBERS : collation;
    }

    private List<String> resolveMembers(Collation collation, int maxCount, ErrorCode tooManyError) {
        if (collation == Collation.BINARY
                && !syntax.members().stream()
                        .allMatch(member -> CharMatcher.ascii().matchesAllOf(member) && !member.endsWith(" "))) {
            throw SqlException.unsupported(
                    "a member of a binary " + syntax.name() + " that is not ASCII or ends with a space");
        }
        if (syntax.members().size() > maxCount) {
            throw new SqlException(tooManyError, columnName);
        }
        List<String> members =
                syntax.members().stream().map(Values::trimTrailingSpaces).toList();
        Set<String> distinctMembers = new TreeSet<>(collation::compare);
        for (String member : members) {
            if (syntax.name() == DataType.Name.SET && member.contains(",")) {
                throw new SqlException(ErrorCode.ILLEGAL_VALUE_FOR_TYPE, "set", member);
            }
            if (!distinctMembers.add(member)) {
                throw new SqlException(ErrorCode.DUPLICATED_VALUE_IN_TYPE, columnName, member, syntax.name());
            }
        }
        return members;
    }

    private TypeKind getKind() {
        return TypeKind.valueOf(syntax.name().name());
    }

    private int getLength(long defaultLength, long maxLength, ErrorCode error) {
        long length = Objects.requireNonNullElse(syntax.length(), defaultLength);
        if (length > maxLength) {
            throw new ParsePhaseException(error, columnName, maxLength);
        }
        return (int) length;
    }

    private int getPrecision(int maxPrecision) {
        long precision = Objects.requireNonNullElse(syntax.length(), 0L);
        if (precision > maxPrecision) {
            throw new ParsePhaseException(ErrorCode.TOO_BIG_PRECISION, precision, columnName, maxPrecision);
        }
        return (int) precision;
    }

    private int getScale(int precision) {
        int scale = Objects.requireNonNullElse(syntax.scale(), 0);
        if (scale > SqlType.MAX_DECIMAL_SCALE) {
            throw new ParsePhaseException(ErrorCode.TOO_BIG_SCALE, scale, columnName, SqlType.MAX_DECIMAL_SCALE);
        }
        if (scale > precision) {
            throw new ParsePhaseException(ErrorCode.M_BIGGER_THAN_D, columnName);
        }
        return scale;
    }
}
