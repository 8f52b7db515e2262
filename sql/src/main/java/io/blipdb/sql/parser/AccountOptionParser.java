package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AccountStatement.AccountOptions;
import io.blipdb.sql.parser.tree.AccountStatement.Expiry;
import io.blipdb.sql.parser.tree.AccountStatement.PasswordOptions;
import io.blipdb.sql.parser.tree.AccountStatement.ResourceLimits;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Parses the options that follow the accounts of CREATE USER, ALTER USER and GRANT. */
final class AccountOptionParser {
    private static final BigDecimal MAX_STATEMENT_SECONDS = BigDecimal.valueOf(31_536_000);
    private static final int MAX_LIFETIME_DAYS = 65_535;
    private static final int MAX_LOCK_OPTION_VALUE = 32_767;

    private AccountOptionParser() {}

    static @Nullable Boolean parseTlsRequirement(TokenCursor tokens) {
        if (!tokens.accept("REQUIRE")) {
            return null;
        }
        tokens.rejectUnsupported("REQUIRE ", "X509", "CIPHER", "ISSUER", "SUBJECT");
        return tokens.expectAny("SSL", "NONE").equals("SSL");
    }

    static boolean isAtResourceLimit(TokenCursor tokens) {
        return tokens.peekKeyword().startsWith("MAX_");
    }

    /** The limits for each hour must be 0, which is no limit. */
    static ResourceLimits parseResourceLimits(TokenCursor tokens) {
        Integer maxConnectionCount = null;
        Long statementTimeoutMillis = null;
        Integer maxStatementCount = null;
        do {
            String name = tokens.expectAny(
                    "MAX_USER_CONNECTIONS",
                    "MAX_QUERIES_PER_HOUR",
                    "MAX_UPDATES_PER_HOUR",
                    "MAX_CONNECTIONS_PER_HOUR",
                    "MAX_STATEMENT_TIME",
                    "MAX_CONCURRENT_STATEMENTS");
            if (name.equals("MAX_USER_CONNECTIONS")) {
                maxConnectionCount = Ints.saturatedCast(LiteralParser.parseLong(tokens));
            } else if (name.equals("MAX_CONCURRENT_STATEMENTS")) {
                maxStatementCount = Ints.saturatedCast(LiteralParser.parseLong(tokens));
            } else if (name.equals("MAX_STATEMENT_TIME")) {
                statementTimeoutMillis = parseSecondsAsMillis(tokens);
            } else if (!tokens.isAt(TokenType.INTEGER) || LiteralParser.parseLong(tokens) != 0) {
                throw SqlException.unsupported("the account option " + name);
            }
        } while (isAtResourceLimit(tokens));
        return new ResourceLimits(maxConnectionCount, statementTimeoutMillis, maxStatementCount);
    }

    /** Rounds up, so that a tiny timeout does not become none. As in MariaDB, the maximum is a year. */
    private static long parseSecondsAsMillis(TokenCursor tokens) {
        if (!tokens.isAt(TokenType.INTEGER) && !tokens.isAt(TokenType.DECIMAL)) {
            throw tokens.createError("expected a number of seconds");
        }
        Literal seconds = (Literal) requireNonNull(LiteralParser.parseOptionalLiteral(tokens));
        return new BigDecimal(String.valueOf(seconds.value()))
                .min(MAX_STATEMENT_SECONDS)
                .movePointRight(3)
                .setScale(0, RoundingMode.CEILING)
                .longValueExact();
    }

    /** Of an option that is repeated, the last one counts. */
    static AccountOptions parseOptions(TokenCursor tokens) {
        Boolean requireTls = parseTlsRequirement(tokens);
        ResourceLimits limits = tokens.accept("WITH") ? parseResourceLimits(tokens) : ResourceLimits.NONE;
        Boolean locked = null;
        Expiry expiry = null;
        Integer maxFailureCount = null;
        Integer lockDays = null;
        while (true) {
            if (tokens.accept("ACCOUNT")) {
                locked = tokens.expectAny("LOCK", "UNLOCK").equals("LOCK");
            } else if (tokens.acceptSequence("PASSWORD", "EXPIRE")) {
                expiry = parseExpiry(tokens);
            } else if (tokens.accept("FAILED_LOGIN_ATTEMPTS")) {
                maxFailureCount = parseInteger(tokens, "FAILED_LOGIN_ATTEMPTS", 0, MAX_LOCK_OPTION_VALUE);
            } else if (tokens.accept("PASSWORD_LOCK_TIME")) {
                lockDays = tokens.accept("UNBOUNDED")
                        ? -1
                        : parseInteger(tokens, "PASSWORD_LOCK_TIME", 0, MAX_LOCK_OPTION_VALUE);
            } else if (!acceptDefaultReusePolicy(tokens)) {
                tokens.rejectUnsupported("the account option ", "PASSWORD", "DEFAULT", "COMMENT", "ATTRIBUTE");
                return new AccountOptions(
                        requireTls, limits, new PasswordOptions(expiry, maxFailureCount, lockDays), locked);
            }
        }
    }

    private static Expiry parseExpiry(TokenCursor tokens) {
        if (tokens.accept("INTERVAL")) {
            int lifetimeDays = parseInteger(tokens, "DAY", 1, MAX_LIFETIME_DAYS);
            tokens.expect("DAY");
            return new Expiry(false, lifetimeDays);
        }
        return tokens.accept("NEVER") ? new Expiry(false, 0) : new Expiry(!tokens.accept("DEFAULT"), null);
    }

    private static int parseInteger(TokenCursor tokens, String optionName, int minimum, int maximum) {
        long value = LiteralParser.parseLong(tokens);
        if (value < minimum || value > maximum) {
            throw new SqlException(ErrorCode.WRONG_VALUE, optionName, value);
        }
        return (int) value;
    }

    /** Consumes a clause that states the only policy there is: passwords may be reused, and changed without the old one. */
    private static boolean acceptDefaultReusePolicy(TokenCursor tokens) {
        return tokens.acceptSequence("PASSWORD", "HISTORY", "DEFAULT")
                || tokens.acceptSequence("PASSWORD", "REUSE", "INTERVAL", "DEFAULT")
                || tokens.acceptSequence("PASSWORD", "REQUIRE", "CURRENT", "DEFAULT");
    }
}
