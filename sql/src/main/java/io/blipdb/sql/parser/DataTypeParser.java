package io.blipdb.sql.parser;

import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.parser.tree.DataType;
import io.blipdb.sql.parser.tree.DataType.Name;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses column types and the target types of CAST. */
final class DataTypeParser {
    private static final String NATIONAL_CHARACTER_SET = "utf8mb3";
    private static final ImmutableSet<String> CAST_TYPES = Keywords.splitWords(
            "BINARY CHAR CHARACTER NCHAR NATIONAL DATE DATETIME TIME YEAR DECIMAL DEC DOUBLE FLOAT FLOAT4 FLOAT8 REAL JSON UUID INET4 INET6");

    private DataTypeParser() {}

    static DataType parseCastType(TokenCursor tokens) {
        boolean unsigned = tokens.isAt("UNSIGNED");
        if (tokens.acceptAny("SIGNED", "UNSIGNED")) {
            tokens.acceptAny("INT", "INTEGER");
            return new DataType(Name.BIGINT, null, null, unsigned, false, null, null, false, List.of());
        }
        rejectSpatialType(tokens);
        DataType type = CAST_TYPES.contains(tokens.peekKeyword()) ? parseColumnType(tokens) : null;
        if (type == null
                || type.unsigned()
                || type.name() == Name.VARCHAR
                || (type.scale() != null && type.name() != Name.DECIMAL)) {
            throw tokens.createError("expected a target type of CAST");
        }
        return type.characterSet() == null ? type : parseCollation(tokens, type);
    }

    /** Parses the type of a variable or of a column of JSON_TABLE, with its collation. */
    static DataType parseDeclaredType(TokenCursor tokens) {
        return tokens.parseTracked(
                        _ -> new EncodingTranslator.DeclaredType(parseCollation(tokens, parseColumnType(tokens))))
                .type();
    }

    private static DataType parseCollation(TokenCursor tokens, DataType type) {
        String collation = NameParser.parseOptionalCollation(tokens);
        return collation == null ? type : type.withCollation(collation);
    }

    static DataType parseColumnType(TokenCursor tokens) {
        rejectSpatialType(tokens);
        if (tokens.acceptAny("BOOL", "BOOLEAN")) {
            return DataType.of(Name.TINYINT, 1L);
        }
        boolean national = tokens.accept("NATIONAL") || tokens.isAt("NCHAR") || tokens.isAt("NVARCHAR");
        Name name = parseName(tokens);
        if (national && name != Name.CHAR && name != Name.VARCHAR) {
            throw tokens.createError("NATIONAL requires CHAR or VARCHAR");
        }
        return switch (name) {
            case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT, YEAR ->
                parseSign(tokens, name, parseOptionalLength(tokens), null);
            case DECIMAL, FLOAT, DOUBLE -> parseFractional(tokens, name);
            case BIT, BINARY, BLOB, TIME, DATETIME, TIMESTAMP -> DataType.of(name, parseOptionalLength(tokens));
            case VARBINARY -> DataType.of(name, parseLength(tokens));
            case CHAR, TEXT -> parseEncoding(tokens, name, parseOptionalLength(tokens), List.of(), national);
            case VARCHAR -> parseEncoding(tokens, name, parseLength(tokens), List.of(), national);
            case TINYTEXT, MEDIUMTEXT, LONGTEXT -> parseEncoding(tokens, name, null, List.of(), false);
            case ENUM, SET ->
                parseEncoding(
                        tokens, name, null, tokens.parseParenthesizedList(LiteralParser::parseEncodedString), false);
            case TINYBLOB, MEDIUMBLOB, LONGBLOB, DATE, JSON, POINT, UUID, INET4, INET6 -> DataType.of(name, null);
        };
    }

    private static void rejectSpatialType(TokenCursor tokens) {
        tokens.rejectUnsupported(
                "the spatial type ",
                "GEOMETRY",
                "LINESTRING",
                "POLYGON",
                "MULTIPOINT",
                "MULTILINESTRING",
                "MULTIPOLYGON",
                "GEOMETRYCOLLECTION",
                "GEOMCOLLECTION");
    }

    private static Name parseName(TokenCursor tokens) {
        if (tokens.acceptSequence("NCHAR", "VARCHAR")) {
            return Name.VARCHAR;
        }
        if (tokens.acceptAny("CHAR", "CHARACTER", "NCHAR")) {
            return tokens.accept("VARYING") ? Name.VARCHAR : Name.CHAR;
        }
        if (tokens.acceptSequence("DOUBLE", "PRECISION")) {
            return Name.DOUBLE;
        }
        if (tokens.accept("LONG")) {
            return tokens.accept("VARCHAR") || !tokens.accept("VARBINARY") ? Name.MEDIUMTEXT : Name.MEDIUMBLOB;
        }
        if (tokens.getOptions().realAsFloat() && tokens.accept("REAL")) {
            return Name.FLOAT;
        }
        Name synonym = findSynonym(tokens.peekKeyword());
        if (synonym != null) {
            tokens.advance();
            return synonym;
        }
        Name name = tokens.acceptConstant(Name.values());
        if (name == null) {
            throw tokens.createError("expected a data type");
        }
        return name;
    }

    private static @Nullable Name findSynonym(String keyword) {
        return switch (keyword) {
            case "INT1" -> Name.TINYINT;
            case "INT2" -> Name.SMALLINT;
            case "INT3", "MIDDLEINT" -> Name.MEDIUMINT;
            case "INT4", "INTEGER" -> Name.INT;
            case "INT8" -> Name.BIGINT;
            case "DEC", "NUMERIC", "FIXED" -> Name.DECIMAL;
            case "FLOAT4" -> Name.FLOAT;
            case "FLOAT8", "REAL" -> Name.DOUBLE;
            case "NVARCHAR", "VARCHARACTER" -> Name.VARCHAR;
            default -> null;
        };
    }

    private static Long parseLength(TokenCursor tokens) {
        return tokens.parseParenthesized(LiteralParser::parseLong);
    }

    private static @Nullable Long parseOptionalLength(TokenCursor tokens) {
        return tokens.isAt("(") ? parseLength(tokens) : null;
    }

    private static DataType parseFractional(TokenCursor tokens, Name name) {
        if (!tokens.accept("(")) {
            return parseSign(tokens, name, null, null);
        }
        long precision = LiteralParser.parseLong(tokens);
        Integer scale = null;
        if (name == Name.DOUBLE || tokens.isAt(",")) {
            tokens.expect(",");
            scale = LiteralParser.parseInt(tokens);
        }
        tokens.expect(")");
        return parseSign(tokens, name, precision, scale);
    }

    private static DataType parseSign(TokenCursor tokens, Name name, @Nullable Long length, @Nullable Integer scale) {
        boolean unsigned = false;
        boolean zerofill = false;
        do {
            zerofill |= tokens.isAt("ZEROFILL");
            unsigned |= tokens.isAt("UNSIGNED");
        } while (tokens.acceptAny("SIGNED", "UNSIGNED", "ZEROFILL"));
        return new DataType(name, length, scale, unsigned || zerofill, zerofill, null, null, false, List.of());
    }

    private static DataType parseEncoding(
            TokenCursor tokens, Name name, @Nullable Long length, List<String> members, boolean national) {
        boolean leadingBinary = tokens.accept("BINARY");
        String characterSet = national ? NATIONAL_CHARACTER_SET : parseCharacterSet(tokens);
        return new DataType(
                name,
                length,
                null,
                false,
                false,
                characterSet,
                null,
                leadingBinary || tokens.accept("BINARY"),
                members);
    }

    private static @Nullable String parseCharacterSet(TokenCursor tokens) {
        tokens.rejectUnsupported("the character set ", "UNICODE");
        if (NameParser.acceptCharacterSetKeyword(tokens)) {
            return NameParser.parseEncodingName(tokens);
        }
        return tokens.accept("ASCII") ? "latin1" : tokens.accept("BYTE") ? "binary" : null;
    }
}
