package io.blipdb.testkit.differential;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How a statement is sent to a server. */
enum Protocol {
    TEXT,
    /**
     * A server-side prepared statement, whose parameters are the literals that follow a comparison or an assignment.
     */
    BINARY;

    /**
     * Omits an invalid time, and a negative number for the column that can be unsigned. MySQL converts such a parameter
     * unlike a literal, but only in some statements.
     */
    private static final Pattern OPERAND = Pattern.compile("(?!(?<=tm = )''|(?<=\\bi [=<>!]{1,3} )-)"
            + "(?<=[=<>] |LIKE )('[^'\\\\]*'|-?\\d+(\\.\\d+)?(e\\d+)?|NULL)(?=[ ,)]|$)");

    /** Returns the executed statement, which the caller closes. MySQL cannot prepare BEGIN or savepoints. */
    Statement executeStatement(Connection connection, String sql) throws SQLException {

        Statement statement = this == TEXT || sql.matches("BEGIN|.*SAVEPOINT.*")
                ? connection.createStatement()
                : connection.prepareStatement(OPERAND.matcher(sql).replaceAll("?"));
        try {
            if (statement instanceof PreparedStatement prepared) {
                Matcher literal = OPERAND.matcher(sql);
                for (int number = 1; literal.find(); number++) {
                    prepared.setObject(number, parseLiteral(literal.group()));
                }
                prepared.execute();
            } else {
                statement.setEscapeProcessing(false);
                statement.execute(sql);
            }
            return statement;
        } catch (SQLException error) {
            statement.close();
            throw error;
        }
    }

    private static @Nullable Object parseLiteral(String text) {
        if (text.equals("NULL")) {
            return null;
        }
        if (text.startsWith("'")) {
            return text.substring(1, text.length() - 1);
        }
        if (text.contains("e")) {
            return Double.valueOf(text);
        }
        return text.contains(".") ? new BigDecimal(text) : Long.valueOf(text);
    }
}
