package io.blipdb.testkit.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/** Runs each statement on a reference server, usually MySQL, and on BlipDB, and collects the differences. */
final class ServerPair implements AutoCloseable {
    private static final int INTERNAL_ERROR_CODE = 1105;

    private final boolean isReferenceMySql;
    private final Connection referenceServer;
    private final Connection blipdb;
    private final List<String> differences = new ArrayList<>();
    private final List<String> transcript = new ArrayList<>();

    private Protocol protocol = Protocol.TEXT;
    private int queryExecutionCount = 1;
    private int statementCount;
    private int errorCount;

    ServerPair(int mysqlPort, int blipdbPort, String blipdbPassword) throws SQLException {
        this(true, mysqlPort, blipdbPort, blipdbPassword);
    }

    private ServerPair(boolean isReferenceMySql, int referencePort, int blipdbPort, String blipdbPassword)
            throws SQLException {
        this.isReferenceMySql = isReferenceMySql;
        referenceServer = openConnection(referencePort, "");
        blipdb = openConnection(blipdbPort, blipdbPassword);
    }

    /** Connects to two BlipDB servers without passwords. */
    static ServerPair ofBlipDbServers(int referencePort, int testedPort) throws SQLException {
        return new ServerPair(false, referencePort, testedPort, "");
    }

    void setProtocol(Protocol newProtocol) {
        protocol = newProtocol;
    }

    /** Makes {@link #compareStatement} execute each SELECT in the text protocol {@code count} times. */
    void setQueryExecutionCount(int count) {
        queryExecutionCount = count;
    }

    /** Returns the fraction of statements that MySQL rejected. Equal errors say little about a result. */
    double getErrorRate() {
        return (double) errorCount / statementCount;
    }

    /** Returns the number of statements that MySQL rejected. */
    int getErrorCount() {
        return errorCount;
    }

    /** Returns the first column of {@code query} on MySQL. */
    List<String> listReferenceValues(String query) throws SQLException {
        List<String> values = new ArrayList<>();
        try (Statement statement = referenceServer.createStatement();
                ResultSet result = statement.executeQuery(query)) {
            while (result.next()) {
                values.add(result.getString(1));
            }
        }
        return values;
    }

    /** Returns whether both servers gave the same outcome. */
    boolean compareStatement(String sql, Outcome.Detail detail) {
        int executionCount = protocol == Protocol.TEXT && sql.startsWith("SELECT") ? queryExecutionCount : 1;
        boolean isSame = true;
        for (int count = 0; count < executionCount && isSame; count++) {
            isSame = compareExecution(sql, detail);
        }
        return isSame;
    }

    private boolean compareExecution(String sql, Outcome.Detail detail) {
        List<String> errorMessages = Collections.synchronizedList(new ArrayList<>());
        CompletableFuture<Outcome> reference =
                CompletableFuture.supplyAsync(() -> executeStatement(referenceServer, sql, detail, errorMessages));
        Outcome actual = executeStatement(blipdb, sql, detail, errorMessages);
        return recordOutcomes(sql, reference.join(), actual, errorMessages);
    }

    /**
     * Returns whether {@code sql} gave the same values on both servers, or any error on both.
     *
     * @param isLimitOfMySql selects the error codes of MySQL after which BlipDB does not get the statement
     * @param toleratedErrorCodes errors of BlipDB that are not recorded as a difference
     */
    boolean compareSuccess(String sql, IntPredicate isLimitOfMySql, Set<Integer> toleratedErrorCodes) {
        List<String> errorMessages = new ArrayList<>();
        Outcome expected = executeStatement(referenceServer, sql, Outcome.Detail.VALUES, errorMessages);
        if (isLimitOfMySql.test(expected.errorCode())) {
            errorCount++;
            return true;
        }
        Outcome actual = executeStatement(blipdb, sql, Outcome.Detail.VALUES, errorMessages);
        if (expected.errorCode() == 0 && toleratedErrorCodes.contains(actual.errorCode())) {
            return false;
        }
        boolean bothRefused =
                expected.errorCode() != 0 && actual.errorCode() != 0 && actual.errorCode() != INTERNAL_ERROR_CODE;
        return recordOutcomes(sql, expected, bothRefused ? expected : actual, errorMessages);
    }

    private boolean recordOutcomes(String sql, Outcome expected, Outcome actual, List<String> errorMessages) {
        transcript.add(sql + ";");
        statementCount++;
        errorCount += expected.errorCode() == 0 ? 0 : 1;
        if (!expected.equals(actual)) {
            String difference = (isReferenceMySql ? "# MySQL:  " : "# Reference: ") + expected.describeAgainst(actual)
                    + "\n# BlipDB: " + actual.describeAgainst(expected) + " " + String.join(" / ", errorMessages);
            transcript.add(difference);
            differences.add(sql + "\n" + difference);
        }
        return expected.equals(actual);
    }

    /** Returns whether both servers return the same rows for {@code query}, without recording a difference. */
    boolean returnSameRows(String query) {
        Outcome expected = executeStatement(referenceServer, query, Outcome.Detail.TYPES, new ArrayList<>());
        return expected.errorCode() == 0
                && expected.equals(executeStatement(blipdb, query, Outcome.Detail.TYPES, new ArrayList<>()));
    }

    void executeOnBlipDbOnly(String sql) {
        transcript.add(sql + "; # BlipDB only");
        List<String> errorMessages = new ArrayList<>();
        executeStatement(blipdb, sql, Outcome.Detail.TYPES, errorMessages);
        if (!isReferenceMySql) {
            executeStatement(referenceServer, sql, Outcome.Detail.TYPES, errorMessages);
        }
        assertThat(errorMessages).as(sql).isEmpty();
    }

    /** Fails if any statement differed, after writing all statements to {@code transcriptFile} for replay. */
    void assertNoDifference(Path transcriptFile) throws IOException {
        Files.createDirectories(transcriptFile.getParent());
        Files.write(transcriptFile, transcript);
        assertThat(differences.stream().limit(5))
                .as("%d differences, all in %s", differences.size(), transcriptFile)
                .isEmpty();
    }

    @Override
    public void close() throws SQLException {
        try (referenceServer) {
            blipdb.close();
        }
    }

    private Outcome executeStatement(
            Connection connection, String sql, Outcome.Detail detail, List<String> errorMessages) {
        try {
            return Outcome.executeStatement(connection, protocol, sql, detail);
        } catch (SQLException e) {
            errorMessages.add(e.getMessage());
            return Outcome.ofError(e, sql, detail);
        }
    }

    private static Connection openConnection(int port, String password) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:mysql://127.0.0.1:" + port
                        + "/?sslMode=DISABLED&allowPublicKeyRetrieval=true&useAffectedRows=true&allowLoadLocalInfile=true"
                        + "&useServerPrepStmts=true&emulateUnsupportedPstmts=false&processEscapeCodesForPrepStmts=false"
                        + "&jdbcCompliantTruncation=false&tinyInt1isBit=false&characterSetResults=UTF-8&socketTimeout=120000",
                "root",
                password);
    }
}
