package io.blipdb.sql.parser;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.AccountStatement.AccountOptions;
import io.blipdb.sql.parser.tree.AccountStatement.AlterUser;
import io.blipdb.sql.parser.tree.AccountStatement.CreateUser;
import io.blipdb.sql.parser.tree.AccountStatement.Grant;
import io.blipdb.sql.parser.tree.AccountStatement.OldPassword;
import io.blipdb.sql.parser.tree.AccountStatement.PrivilegeLevel;
import io.blipdb.sql.parser.tree.AccountStatement.ResourceLimits;
import io.blipdb.sql.parser.tree.AccountStatement.Revoke;
import io.blipdb.sql.parser.tree.AccountStatement.UserSpecification;
import io.blipdb.sql.parser.tree.ExpressionNode.Literal;
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.UserName;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses account management statements, each after its leading keywords. */
final class AccountParser {
    private static final String ANY_HOST = "%";
    private static final BigDecimal MAX_STATEMENT_SECONDS = BigDecimal.valueOf(31_536_000);

    private AccountParser() {}

    static CreateUser parseCreateUser(TokenCursor tokens, boolean orReplace) {
        boolean ifNotExists = SchemaParser.acceptIfNotExists(tokens);
        return new CreateUser(
                tokens.parseList(_ -> parseSpecification(tokens, false)),
                tokens.acceptSequence("DEFAULT", "ROLE") ? RoleParser.parseNames(tokens) : List.of(),
                ifNotExists,
                parseOptions(tokens),
                orReplace,
                false,
                null);
    }

    static AccountStatement parseAlterUser(TokenCursor tokens) {
        boolean ifExists = tokens.acceptSequence("IF", "EXISTS");
        List<UserSpecification> users = tokens.parseList(_ -> parseSpecification(tokens, true));
        UserName first = users.getFirst().user();
        if (first != null
                && users.equals(List.of(new UserSpecification(first)))
                && tokens.acceptSequence("DEFAULT", "ROLE")) {
            return new AccountStatement.SetDefaultRoles(RoleParser.parseSelection(tokens), List.of(first));
        }
        return new AlterUser(users, ifExists, parseOptions(tokens));
    }

    static AlterUser parseSetPassword(TokenCursor tokens) {
        UserName user = tokens.accept("FOR") ? parseUserOrCurrent(tokens) : null;
        tokens.rejectUnsupported("SET PASSWORD ", "TO");
        tokens.expect("=");
        UserSpecification specification =
                new UserSpecification(user, null, parsePassword(tokens), null, parseRetention(tokens));
        return new AlterUser(List.of(specification), false, AccountOptions.NONE);
    }

    static AccountStatement parseGrant(TokenCursor tokens) {
        if (RoleParser.isAtRoleList(tokens)) {
            return RoleParser.parseGrant(tokens);
        }
        List<String> selectColumns = new ArrayList<>();
        List<String> privileges = tokens.parseList(_ -> parsePrivilege(tokens, selectColumns));
        PrivilegeLevel level = parseLevel(tokens);
        tokens.expect("TO");
        List<UserSpecification> users = tokens.parseList(_ -> parseSpecification(tokens, false));
        Boolean requireTls = parseTlsRequirement(tokens);
        boolean withGrantOption = false;
        ResourceLimits limits = ResourceLimits.NONE;
        if (tokens.accept("WITH")) {
            withGrantOption = tokens.acceptSequence("GRANT", "OPTION");
            limits = withGrantOption && !isAtResourceLimit(tokens) ? limits : parseResourceLimits(tokens);
            withGrantOption |= tokens.acceptSequence("GRANT", "OPTION");
        }
        tokens.rejectUnsupported("GRANT ... ", "AS");
        return new Grant(
                privileges, selectColumns, level, users, new AccountOptions(requireTls, limits, null), withGrantOption);
    }

    static AccountStatement parseRevoke(TokenCursor tokens) {
        boolean adminOptionOnly = tokens.acceptSequence("ADMIN", "OPTION", "FOR");
        if (adminOptionOnly || RoleParser.isAtRoleList(tokens)) {
            return RoleParser.parseRevoke(tokens, adminOptionOnly);
        }
        if (tokens.acceptSequence("IF", "EXISTS")) {
            throw SqlException.unsupported("REVOKE IF EXISTS");
        }
        List<String> selectColumns = new ArrayList<>();
        List<String> privileges = tokens.parseList(_ -> parsePrivilege(tokens, selectColumns));
        boolean everyLevel = tokens.isAt("FROM") && privileges.equals(List.of("ALL", "GRANT OPTION"));
        PrivilegeLevel level = everyLevel ? null : parseLevel(tokens);
        tokens.expect("FROM");
        List<UserName> users = tokens.parseList(AccountParser::parseUserName);
        tokens.rejectUnsupported("REVOKE ... ", "IGNORE");
        return new Revoke(privileges, selectColumns, level, users);
    }

    static UserName parseUserName(TokenCursor tokens) {
        tokens.rejectUnsupported("this statement with ", "CURRENT_USER");
        String user = NameParser.parseIdentifierOrString(tokens);
        return new UserName(
                user,
                tokens.isAt(TokenType.AT_NAME)
                        ? Ascii.toLowerCase(tokens.advance().name())
                        : ANY_HOST);
    }

    /** Returns null for CURRENT_USER. */
    static @Nullable UserName parseUserOrCurrent(TokenCursor tokens) {
        boolean current = tokens.acceptSequence("USER", "(", ")")
                || tokens.acceptSequence("CURRENT_USER", "(", ")")
                || tokens.accept("CURRENT_USER");
        return current ? null : parseUserName(tokens);
    }

    /** MariaDB writes BY PASSWORD for a hash of mysql_native_password, VIA for WITH, and USING for AS. */
    private static UserSpecification parseSpecification(TokenCursor tokens, boolean isAlteration) {
        UserName user = parseUserOrCurrent(tokens);
        if (isAlteration && tokens.acceptSequence("DISCARD", "OLD", "PASSWORD")) {
            return new UserSpecification(user, null, null, null, OldPassword.DISCARD);
        }
        if (!tokens.accept("IDENTIFIED")) {
            return new UserSpecification(user);
        }
        String plugin = null;
        boolean hasHash = tokens.acceptSequence("BY", "PASSWORD");
        if (hasHash) {
            plugin = "mysql_native_password";
        } else if (!tokens.isAt("BY")) {
            tokens.expectAny("WITH", "VIA");
            plugin = Ascii.toLowerCase(NameParser.parseIdentifierOrString(tokens));
            hasHash = tokens.acceptAny("AS", "USING");
        }
        String hash = hasHash ? LiteralParser.parseEncodedString(tokens) : null;
        String password = !hasHash && tokens.accept("BY") ? parsePassword(tokens) : null;
        tokens.rejectUnsupported("several authentication methods with ", "OR");
        return new UserSpecification(
                user, plugin, password, hash, isAlteration ? parseRetention(tokens) : OldPassword.UNCHANGED);
    }

    private static String parsePassword(TokenCursor tokens) {
        tokens.rejectUnsupported("passwords with ", "RANDOM");
        String password = LiteralParser.parseString(tokens);
        tokens.rejectUnsupported("passwords with ", "REPLACE", "AND");
        return password;
    }

    private static OldPassword parseRetention(TokenCursor tokens) {
        return tokens.acceptSequence("RETAIN", "CURRENT", "PASSWORD") ? OldPassword.RETAIN : OldPassword.UNCHANGED;
    }

    private static @Nullable Boolean parseTlsRequirement(TokenCursor tokens) {
        if (!tokens.accept("REQUIRE")) {
            return null;
        }
        tokens.rejectUnsupported("REQUIRE ", "X509", "CIPHER", "ISSUER", "SUBJECT");
        return tokens.expectAny("SSL", "NONE").equals("SSL");
    }

    private static boolean isAtResourceLimit(TokenCursor tokens) {
        return tokens.peekKeyword().startsWith("MAX_");
    }

    /** The limits for each hour must be 0, which is no limit. */
    private static ResourceLimits parseResourceLimits(TokenCursor tokens) {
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

    private static AccountOptions parseOptions(TokenCursor tokens) {
        Boolean requireTls = parseTlsRequirement(tokens);
        ResourceLimits limits = tokens.accept("WITH") ? parseResourceLimits(tokens) : ResourceLimits.NONE;
        Boolean locked = null;
        while (true) {
            if (tokens.accept("ACCOUNT")) {
                locked = tokens.expectAny("LOCK", "UNLOCK").equals("LOCK");
            } else if (!acceptDefaultPasswordPolicy(tokens)) {
                tokens.rejectUnsupported(
                        "the account option ",
                        "PASSWORD",
                        "DEFAULT",
                        "FAILED_LOGIN_ATTEMPTS",
                        "PASSWORD_LOCK_TIME",
                        "COMMENT",
                        "ATTRIBUTE");
                return new AccountOptions(requireTls, limits, locked);
            }
        }
    }

    /** Consumes a clause that states the only policy there is: passwords do not expire and may be reused. */
    private static boolean acceptDefaultPasswordPolicy(TokenCursor tokens) {
        return tokens.acceptSequence("PASSWORD", "EXPIRE", "NEVER")
                || tokens.acceptSequence("PASSWORD", "EXPIRE", "DEFAULT")
                || tokens.acceptSequence("PASSWORD", "HISTORY", "DEFAULT")
                || tokens.acceptSequence("PASSWORD", "REUSE", "INTERVAL", "DEFAULT")
                || tokens.acceptSequence("PASSWORD", "REQUIRE", "CURRENT", "DEFAULT");
    }

    private static String parsePrivilege(TokenCursor tokens, List<String> selectColumns) {
        tokens.rejectUnsupported("the privilege ", "PROXY");
        if (tokens.acceptSequence("ALL", "PRIVILEGES")) {
            return "ALL";
        }
        List<String> words = new ArrayList<>();
        while (tokens.isAt(TokenType.WORD) && !tokens.isAt("ON") && !isAtGrantee(tokens)) {
            words.add(tokens.advance().keyword());
        }

        if (words.isEmpty()) {
            throw tokens.createError("expected a privilege");
        }
        if (tokens.isAt("(")) {
            if (!words.equals(List.of("SELECT"))) {
                throw SqlException.unsupported("column privileges other than SELECT");
            }
            selectColumns.addAll(NameParser.parseIdentifierList(tokens));
            return "USAGE";
        }
        return String.join(" ", words);
    }

    private static boolean isAtGrantee(TokenCursor tokens) {
        return tokens.isAt("TO") || tokens.isAt("FROM");
    }

    private static PrivilegeLevel parseLevel(TokenCursor tokens) {

        tokens.expect("ON");
        if (tokens.isAt("PROCEDURE") || (tokens.isAt("FUNCTION") && !tokens.isAt(1, "TO") && !tokens.isAt(1, "FROM"))) {
            ProgramKind kind = ProgramKind.valueOf(tokens.advance().keyword());
            TableName routine = NameParser.parseTableName(tokens);
            return new PrivilegeLevel(false, routine.database(), routine.name(), kind);
        }
        tokens.accept("TABLE");
        if (tokens.accept("*")) {
            return new PrivilegeLevel(tokens.acceptSequence(".", "*"), null, null);
        }
        TableName name = NameParser.parseTableName(tokens);
        return name.database() == null && tokens.acceptSequence(".", "*")
                ? new PrivilegeLevel(false, NameParser.requireDatabaseName(name.name()), null)
                : new PrivilegeLevel(false, name.database(), name.name());
    }
}
