package io.blipdb.testkit.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import io.blipdb.testkit.operations.SourceServer.Product;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Generates statements whose effect a replica must reproduce: row changes with the edge values of every type, and schema
 * changes of tables with rows. It does not depend on the direction of replication. The source may refuse any statement.
 */
final class ReplicationScenarios {
    /**
     * Statements for one session, whose default database they use. They set the variables that they depend on.
     *
     * @param tableName the only table that they create
     * @param altersTable false if they only create the table and change its rows, which every replica must apply
     */
    record Scenario(String tableName, List<String> statements, boolean altersTable) {
        void executeUnlessRefused(Connection source) {
            for (String sql : statements) {
                try {
                    Operator.executeSql(source, sql);
                } catch (SQLException refusal) {
                    assertThat(refusal.getErrorCode())
                            .as("%s: %s", sql, refusal)
                            .isPositive();
                }
            }
        }

        /** Describes the outcome, unless the table exists and is equal on both sides, and {@code error} is empty. */
        Optional<String> findFailure(String error, List<String> sourceLines, List<String> replicaLines) {
            return !sourceLines.isEmpty() && error.isEmpty() && replicaLines.equals(sourceLines)
                    ? Optional.empty()
                    : Optional.of("%s%n  error: %s%n  only on the source: %s%n  only on the replica: %s"
                            .formatted(
                                    String.join("; ", statements),
                                    error,
                                    describeDifference(sourceLines, replicaLines),
                                    describeDifference(replicaLines, sourceLines)));
        }

        private static List<String> describeDifference(List<String> lines, List<String> otherLines) {
            return lines.stream()
                    .filter(line -> !otherLines.contains(line))
                    .map(line -> Ascii.truncate(line, 200, "..."))
                    .toList();
        }
    }

    /** {@code values} are those of the whole {@code group}, so some of them do not fit. */
    private record ColumnType(String group, String sql, List<String> values) {}

    /** The properties select other scenarios than those of CI, and more of them. */
    static final long SEED = Long.getLong("replication.seed", 1);

    static final int ALTER_COUNT = Integer.getInteger("replication.scenarios", 100);

    /** Each entry has the name of a group, its types and its values. */
    private static final String COMMON_TYPES = """
            number: TINYINT | TINYINT UNSIGNED | SMALLINT | MEDIUMINT | MEDIUMINT UNSIGNED | INT | INT UNSIGNED
              | INT(5) ZEROFILL | BIGINT | BIGINT UNSIGNED
              => 0 | 1 | -1 | 2 | 69 | 127 | -128 | 255 | 2024 | -32768 | 8388607 | 16777217 | 20240229 | -2147483648
              | 4294967295 | 9007199254740993 | -9223372036854775808 | 18446744073709551615
            number: DECIMAL(10) | DECIMAL(5,2) | DECIMAL(12,4) UNSIGNED | DECIMAL(65,30)
              => 0 | 1 | 0.5 | -0.5 | 2.5 | -1.005 | 999.995 | 0.00005 | 1999.5 | 20240229.1234
              | -12345678901234567890123456789012345.000000000000000000000000000001
            number: FLOAT | FLOAT(7,2) | DOUBLE | DOUBLE(12,3)
              => 0 | -0e0 | 1 | 0.1 | 2.5 | -3.5 | 1e-7 | 1.005 | 1234567.89 | 16777217 | 1e15 | 3.4e38 | 4.9e-324
              | -1.7976931348623157e308
            number: BIT(1) | BIT(10) | BIT(64) => 0 | 1 | 65 | 1023 | 18446744073709551615
            time: YEAR => 0 | 1901 | 2000 | 2155
            time: DATE | DATETIME | DATETIME(3) | DATETIME(6) | TIMESTAMP | TIMESTAMP(2) | TIMESTAMP(6)
              => '0000-00-00' | '1000-01-01' | '1582-10-10 01:02:03' | '1970-01-02 00:00:01' | '2024-02-29'
              | '2024-02-29 12:00:00.25' | '2024-12-31 23:59:59.7' | '2024-06-30 23:59:59.999999'
              | '2038-01-18 03:14:07' | '9999-12-31 23:59:59'
            time: TIME | TIME(1) | TIME(4) | TIME(6)
              => '00:00:00' | '12:34:56' | '-00:00:00.1' | '-01:02:03.0004' | '23:59:59.999999' | '838:59:59' | '-838:59:59'
            text: CHAR(4) | CHAR(255) | VARCHAR(4) | VARCHAR(300) | VARCHAR(40) CHARSET latin1 | CHAR(40) CHARSET ascii
              | VARCHAR(40) CHARSET utf8mb3 | VARCHAR(40) CHARSET utf8mb4 | VARCHAR(40) COLLATE utf8mb4_bin | TINYTEXT | TEXT
              | TEXT CHARSET latin1 | LONGTEXT
              => '' | ' ' | 'a' | 'A ' | 'b,a' | 'abc      ' | 'é€' | 'ж' | '😀' | 'a''b"\\\\' | 'a\\0' | '1' | '2' | '-007' | ' 12'
              | '2.5' | '1e3' | '12abc' | '2024-02-29' | '2024-12-31 23:59:59.7' | '12:34:56' | '{"b":1,  "a":2.50}'
              | '123e4567-e89b-12d3-a456-426614174000' | '10.0.0.1' | REPEAT('é', 200)
            text: BINARY(4) | BINARY(16) | VARBINARY(4) | VARBINARY(300) | TINYBLOB | MEDIUMBLOB
              => '' | 'a' | 'a ' | '12' | x'00' | x'610000' | x'C3A9' | x'FF80' | x'EDA080' | REPEAT(x'80', 300)
            text: ENUM('a','b','é') | ENUM('b','A','é','2') | ENUM('a','b','é','c') CHARSET latin1 | ENUM('2','1')
              => 'a' | 'b' | 'é' | '2' | 1 | 'invalid'
            text: SET('a','b','é') | SET('é','b','a','1') => '' | 'a' | 'a,b' | 'b,é' | 7
            text: JSON
              => 'null' | 'true' | '2.5' | '1' | '"a"' | '[]' | '{"b":1,  "a":2.50, "b":[1e2, "\\\\u00e9"]}'
              | '[32767, 32768, -32769, 2147483648, -2147483649, 9223372036854775807, 18446744073709551615]'
              | JSON_ARRAY(1.50, CAST(65535 AS UNSIGNED), CAST(4000000000 AS UNSIGNED), -1, DATE '2020-01-02', TIME '-01:02:03.4')
              | JSON_OBJECT('a', REPEAT('x', 70000), 'b', CAST(4000000000 AS UNSIGNED), 'c', -70000, 'd', -1, 'e', FALSE)
            point: POINT => POINT(0, 0) | POINT(-1.5, 1e300)
            """;

    private static final String MARIADB_TYPES = """
            text: UUID => '123e4567-e89b-12d3-a456-426614174000' | '018f4e2a-7b3c-7d4e-8f50-616263646500'
            text: INET4 => '0.0.0.0' | '10.1.0.0'
            text: INET6 => '::' | '2001:db8::' | '::ffff:10.0.0.1'
            """;

    private static final ImmutableList<String> SQL_MODES = ImmutableList.of("", "STRICT_ALL_TABLES");
    private static final ImmutableList<String> TIME_ZONES = ImmutableList.of("+00:00", "+09:00", "-03:30");
    private static final ImmutableList<String> CHARACTER_SETS = ImmutableList.of("utf8mb4", "utf8mb3", "latin1");
    private static final ImmutableList<String> EXPRESSIONS = ImmutableList.of(
            "id * 2", "id / 3", "id + 0.5", "CONCAT('n', id)", "UPPER(c)", "LENGTH(c)", "c", "c + 1", "c IS NULL");
    private static final ImmutableList<String> TABLE_CHANGES = ImmutableList.of(
            "DROP PRIMARY KEY",
            "ADD INDEX (c)",
            "ADD UNIQUE (c)",
            "DROP PRIMARY KEY, ADD PRIMARY KEY (c, id)",
            "ADD n INT AUTO_INCREMENT UNIQUE",
            "DROP PRIMARY KEY, ADD n BIGINT AUTO_INCREMENT PRIMARY KEY FIRST, AUTO_INCREMENT = 50",
            "MODIFY id INT AUTO_INCREMENT",
            "RENAME COLUMN c TO d",
            "DROP c",
            "ADD u VARCHAR(36) DEFAULT (UUID())",
            "ADD at DATETIME(3) DEFAULT CURRENT_TIMESTAMP(3)",
            "ADD at TIMESTAMP NOT NULL DEFAULT CURRENT_TIMESTAMP",
            "FORCE");

    private final Random random;
    private final List<ColumnType> types;
    private int tableCount;

    /** The statements use the types that both BlipDB and {@code product} have. */
    ReplicationScenarios(Product product, long seed) {
        random = new Random(seed);
        types = parseTypes(COMMON_TYPES + (product == Product.MARIADB ? MARIADB_TYPES : ""));
    }

    /** Returns one scenario for each type, which inserts, updates and deletes all of its values. */
    List<Scenario> createRowScenarios() {
        return types.stream().map(this::createRowScenario).toList();
    }

    /** Returns random changes of the definition of a table with rows. */
    List<Scenario> createAlterScenarios(int count) {
        return Stream.generate(this::createAlterScenario).limit(count).toList();
    }

    private Scenario createRowScenario(ColumnType type) {
        String table = "t" + tableCount++;
        List<String> statements = createTable(table, type, random.nextBoolean(), type.values());
        statements.add("UPDATE %s SET id = id + 100 WHERE id %% 2 = 0".formatted(table));
        statements.add("UPDATE %s SET c = %s WHERE id = 1".formatted(table, choose(type.values())));
        statements.add("INSERT INTO %1$s SELECT id + 1000, c FROM %1$s".formatted(table));
        statements.add("DELETE FROM %s WHERE id < 1000".formatted(table));
        return new Scenario(table, statements, false);
    }

    /** The table has few values, because one that cannot be converted hides the others. */
    private Scenario createAlterScenario() {
        String table = "t" + tableCount++;
        ColumnType type = choose(types);
        List<String> statements = createTable(
                table,
                type,
                true,
                Stream.generate(() -> choose(type.values()))
                        .limit(random.nextInt(1, 4))
                        .toList());
        statements.add("SET sql_mode = '%s', time_zone = '%s'".formatted(choose(SQL_MODES), choose(TIME_ZONES)));
        statements.add("ALTER TABLE " + table + " " + createAction(type));
        statements.add("UPDATE %s SET id = id + 100".formatted(table));
        return new Scenario(table, statements, true);
    }

    private String createAction(ColumnType type) {
        ColumnType other = choose(types);
        ColumnType related = choose(types.stream()
                .filter(candidate -> candidate.group().equals(type.group()))
                .toList());
        return switch (random.nextInt(16)) {
            case 0 -> "ADD d " + other.sql() + " NOT NULL";
            case 1, 2 -> "ADD d " + other.sql() + " DEFAULT " + choose(other.values()) + " FIRST";
            case 3 ->
                "ADD d %s AS (%s) STORED".formatted(choose(List.of(type, other)).sql(), choose(EXPRESSIONS));
            case 4 -> "ADD d %s DEFAULT (%s)".formatted(other.sql(), choose(EXPRESSIONS));
            case 5 -> "CONVERT TO CHARACTER SET " + choose(CHARACTER_SETS);
            case 6 -> choose(TABLE_CHANGES);
            case 7 -> "MODIFY c " + related.sql() + " NOT NULL";
            case 8, 9, 10 -> "CHANGE c d " + other.sql() + " NULL";
            default -> "MODIFY c " + related.sql() + " NULL";
        };
    }

    private List<String> createTable(String table, ColumnType type, boolean hasKey, List<String> values) {
        List<String> statements = new ArrayList<>();
        statements.add("SET sql_mode = '', time_zone = '%s'".formatted(choose(TIME_ZONES)));
        statements.add("CREATE TABLE %s (id INT%s, c %s NULL)%s"
                .formatted(
                        table,
                        hasKey ? " PRIMARY KEY" : "",
                        type.sql(),
                        random.nextInt(4) == 0 ? " CHARSET " + choose(CHARACTER_SETS) : ""));
        for (int index = 0; index < values.size(); index++) {
            statements.add("INSERT INTO %s VALUES (%d, %s)".formatted(table, index + 1, values.get(index)));
        }
        if (random.nextInt(3) == 0) {
            statements.add("INSERT INTO %s VALUES (0, NULL)".formatted(table));
        }
        return statements;
    }

    private <T> T choose(List<T> candidates) {
        return candidates.get(random.nextInt(candidates.size()));
    }

    private static List<ColumnType> parseTypes(String text) {
        Splitter alternatives = Splitter.on(" | ");
        List<ColumnType> parsed = new ArrayList<>();
        for (String entry : text.replace("\n  ", " ").lines().toList()) {
            List<String> parts = Splitter.onPattern(": | => ").limit(3).splitToList(entry);
            for (String sql : alternatives.split(parts.get(1))) {
                parsed.add(new ColumnType(parts.get(0), sql, alternatives.splitToList(parts.get(2))));
            }
        }
        return parsed;
    }
}
