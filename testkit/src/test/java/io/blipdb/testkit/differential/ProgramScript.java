package io.blipdb.testkit.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The statements of one case of a script about stored programs. A semicolon ends a statement, except from the start of a
 * CREATE with a compound body up to {@code //}. The line {@code -- user: NAME} continues in a new session of that account.
 */
record ProgramScript(String name, List<String> statements) {
    private static final String USER_PREFIX = "-- user: ";
    private static final Pattern STATEMENT = Pattern.compile(
            "\\G\\s*+(?:(?<user>-- user: \\w+)|(?<compound>(?=[^;]*?CREATE\\b[^;]*?\\b(?:BEGIN(?! END(?: b)?;)|THEN\\b))(?s:.*?))//|(?<simple>[^;]+);)");

    static List<ProgramScript> readCases(String resourceName) throws IOException {
        String text = Resources.toString(Resources.getResource(ProgramScript.class, resourceName), UTF_8);
        return Splitter.on("-- case: ")
                .omitEmptyStrings()
                .splitToStream(text)
                .map(ProgramScript::parseCase)
                .toList();
    }

    /** Returns one line for each statement, with all that its client can observe. */
    String runStatements(ServerComparison.Connector connector) throws SQLException {
        Connection connection = connector.openSession().connection();
        StringJoiner transcript = new StringJoiner("\n");
        for (String sql : statements) {
            if (sql.startsWith(USER_PREFIX)) {
                connection = connector
                        .openSession(sql.substring(USER_PREFIX.length()))
                        .connection();
            }
            transcript.add(
                    sql.startsWith(USER_PREFIX)
                            ? ""
                            : describeOutcome(connection, sql).replace('\n', ' '));
        }
        return transcript.toString();
    }

    /** Returns the statements whose lines differ between two results of {@link #runStatements}. */
    List<String> listDifferences(String expected, String actual) {
        List<String> expectedLines = Splitter.on('\n').splitToList(expected);
        List<String> actualLines = Splitter.on('\n').splitToList(actual);
        return IntStream.range(0, statements.size())
                .filter(index -> !expectedLines.get(index).equals(actualLines.get(index)))
                .mapToObj(index -> "%n%s%n  MySQL:  %s%n  BlipDB: %s"
                        .formatted(
                                statements.get(index),
                                Ascii.truncate(expectedLines.get(index), 900, "..."),
                                Ascii.truncate(actualLines.get(index), 900, "...")))
                .toList();
    }

    /** Returns this script without the statements that {@code transcript} shows as refused. */
    ProgramScript removeRefusedStatements(String transcript) {
        List<String> lines = Splitter.on('\n').splitToList(transcript);
        return new ProgramScript(
                name,
                IntStream.range(0, statements.size())
                        .filter(index -> !lines.get(index).startsWith("error 1235"))
                        .mapToObj(statements::get)
                        .toList());
    }

    @Override
    public String toString() {
        return name;
    }

    private static ProgramScript parseCase(String text) {
        int nameEnd = text.indexOf('\n');
        List<String> statements = new ArrayList<>();
        Matcher matcher = STATEMENT.matcher(text.substring(nameEnd));
        while (matcher.find()) {
            statements.add(Stream.of("user", "compound", "simple")
                    .map(matcher::group)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElseThrow());
        }
        return new ProgramScript(text.substring(0, nameEnd), statements);
    }

    private static String describeOutcome(Connection connection, String sql) throws SQLException {
        StringBuilder outcome = new StringBuilder();
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            for (boolean hasRows = statement.execute(sql);
                    hasRows || statement.getUpdateCount() >= 0;
                    hasRows = statement.getMoreResults()) {
                outcome.append(
                        hasRows
                                ? describeRows(statement.getResultSet())
                                : sql.matches("(?s)(ALTER|CREATE DATABASE).*")
                                        ? ""
                                        : statement.getUpdateCount() + " affected");
            }
            if (!sql.startsWith("GET ")) {
                for (SQLWarning warning = statement.getWarnings();
                        warning != null;
                        warning = warning.getNextWarning()) {
                    outcome.append(" warning ").append(warning.getErrorCode());
                }
            }
        } catch (SQLException error) {
            if (error.getErrorCode() <= 0) {
                throw error;
            }
            // Only a signalled message is the same on both servers.
            outcome.append("error %d %s %s"
                    .formatted(
                            error.getErrorCode(),
                            error.getSQLState(),
                            error.getSQLState().startsWith("45") || error.getErrorCode() == 1105
                                    ? error.getMessage()
                                    : ""));
        }
        boolean isInTransaction = connection
                .unwrap(com.mysql.cj.jdbc.JdbcConnection.class)
                .getSession()
                .getServerSession()
                .inTransactionOnServer();
        return outcome + (isInTransaction && !outcome.toString().startsWith("error") ? " in transaction" : "");
    }

    private static String describeRows(ResultSet rows) throws SQLException {
        StringJoiner text = new StringJoiner("|", "[", "]");
        int columnCount = rows.getMetaData().getColumnCount();
        for (int column = 1; column <= columnCount; column++) {
            text.add(rows.getMetaData().getColumnLabel(column));
        }
        while (rows.next()) {
            for (int column = 1; column <= columnCount; column++) {
                text.add(rows.getString(column));
            }
        }
        return text.toString();
    }
}
