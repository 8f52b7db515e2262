package io.blipdb.bench.statement;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.List;

/**
 * One line of {@code cases.txt}: {@code name | timed statements | statements that undo them}.
 *
 * @param cleanupStatements run after each execution, and are not timed
 */
public record StatementCase(String name, List<String> statements, List<String> cleanupStatements) {
    private static final Splitter STATEMENT_SPLITTER =
            Splitter.on(';').trimResults().omitEmptyStrings();

    public static List<StatementCase> loadCases() throws IOException {
        return readResource("cases.txt").lines().map(StatementCase::parseCase).toList();
    }

    /** Returns the case that creates and fills the tables of the others. */
    public static StatementCase loadSchema() throws IOException {
        return new StatementCase(
                "create and fill", STATEMENT_SPLITTER.splitToList(readResource("schema.sql")), List.of());
    }

    private static StatementCase parseCase(String line) {
        List<String> fields = Splitter.on('|').trimResults().splitToList(line + "|");
        return new StatementCase(
                fields.get(0),
                STATEMENT_SPLITTER.splitToList(fields.get(1)),
                STATEMENT_SPLITTER.splitToList(fields.get(2)));
    }

    private static String readResource(String name) throws IOException {
        return Resources.toString(Resources.getResource(StatementCase.class, name), UTF_8);
    }
}
