package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.AccountStatement.AccountOptions;
import io.blipdb.sql.parser.tree.AccountStatement.AlterUser;
import io.blipdb.sql.parser.tree.AccountStatement.CreateUser;
import io.blipdb.sql.parser.tree.AccountStatement.Grant;
import io.blipdb.sql.parser.tree.AccountStatement.PrivilegeLevel;
import io.blipdb.sql.parser.tree.AccountStatement.Revoke;
import io.blipdb.sql.parser.tree.AccountStatement.UserSpecification;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.UserName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses account management statements, each after its leading keywords. */
final class AccountParser {
    private static final String ANY_HOST = "%";

    private AccountParser() {}

    static CreateUser parseCreateUser(TokenCursor tokens) {
        boolean ifNotExists = SchemaParser.acceptIfNotExists(tokens);
        return new CreateUser(
                tokens.parseList(AccountParser::parseSpecification),
                tokens.acceptSequence("DEFAULT", "ROLE") ? RoleParser.parseNames(tokens) : List.of(),
                ifNotExists,
                parseOptions(tokens));
    }

    static AccountStatement parseAlterUser(TokenCursor tokens) {
        boolean ifExists = tokens.acceptSequence("IF", "EXISTS");
        List<UserSpecification> users = tokens.parseList(AccountParser::parseSpecification);
        UserName first = users.getFirst().user();
        if (first != null
                && users.equals(List.of(new UserSpecification(first, null, null, null)))
                && tokens.acceptSequence("DEFAULT", "ROLE")) {
            return new AccountStatement.SetDefaultRoles(RoleParser.parseSelection(tokens), List.of(first));
        }
        return new AlterUser(users, ifExists, parseOptions(tokens));
    }

    static AlterUser parseSetPassword(TokenCursor tokens) {
        UserName user = tokens.accept("FOR") ? parseUserOrCurrent(tokens) : null;
        tokens.rejectUnsupported("SET PASSWORD ", "TO");
        tokens.expect("=");
        UserSpecification specification = new UserSpecification(user, null, parsePassword(tokens), null);
        return new AlterUser(List.of(specification), false, new AccountOptions(null, null));
    }

    static AccountStatement parseGrant(TokenCursor tokens) {
        if (RoleParser.isAtRoleList(tokens)) {
            return RoleParser.parseGrant(tokens);
        }
        List<String> privileges = tokens.parseList(AccountParser::parsePrivilege);
        PrivilegeLevel level = parseLevel(tokens);
        tokens.expect("TO");
        Grant grant = new Grant(
                privileges,
                level,
                tokens.parseList(AccountParser::parseUserName),
                tokens.acceptSequence("WITH", "GRANT", "OPTION"));
        tokens.rejectUnsupported("GRANT ... ", "AS");
        return grant;
    }

    static AccountStatement parseRevoke(TokenCursor tokens) {
        if (RoleParser.isAtRoleList(tokens)) {
            return RoleParser.parseRevoke(tokens);
        }
        if (tokens.acceptSequence("IF", "EXISTS")) {
            throw SqlException.unsupported("REVOKE IF EXISTS");
        }
        List<String> privileges = tokens.parseList(AccountParser::parsePrivilege);
        boolean everyLevel = tokens.isAt("FROM") && privileges.equals(List.of("ALL", "GRANT OPTION"));
        PrivilegeLevel level = everyLevel ? null : parseLevel(tokens);
        tokens.expect("FROM");
        List<UserName> users = tokens.parseList(AccountParser::parseUserName);
        tokens.rejectUnsupported("REVOKE ... ", "IGNORE");
        return new Revoke(privileges, level, users);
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

    private static UserSpecification parseSpecification(TokenCursor tokens) {
        UserName user = parseUserOrCurrent(tokens);
        if (!tokens.accept("IDENTIFIED")) {
            return new UserSpecification(user, null, null, null);
        }
        if (tokens.expectAny("BY", "WITH").equals("BY")) {
            return new UserSpecification(user, null, parsePassword(tokens), null);
        }
        String plugin = Ascii.toLowerCase(NameParser.parseIdentifierOrString(tokens));
        if (tokens.accept("AS")) {
            return new UserSpecification(user, plugin, null, LiteralParser.parseEncodedString(tokens));
        }
        return new UserSpecification(user, plugin, tokens.accept("BY") ? parsePassword(tokens) : null, null);
    }

    private static String parsePassword(TokenCursor tokens) {
        tokens.rejectUnsupported("passwords with ", "RANDOM");
        String password = LiteralParser.parseString(tokens);
        tokens.rejectUnsupported("passwords with ", "REPLACE", "RETAIN", "AND");
        return password;
    }

    private static AccountOptions parseOptions(TokenCursor tokens) {
        Boolean requireTls = null;
        if (tokens.accept("REQUIRE")) {
            tokens.rejectUnsupported("REQUIRE ", "X509", "CIPHER", "ISSUER", "SUBJECT");
            requireTls = tokens.expectAny("SSL", "NONE").equals("SSL");
        }
        Boolean locked = null;
        while (true) {
            if (tokens.accept("ACCOUNT")) {
                locked = tokens.expectAny("LOCK", "UNLOCK").equals("LOCK");
            } else if (!acceptDefaultPasswordPolicy(tokens)) {
                tokens.rejectUnsupported(
                        "the account option ",
                        "PASSWORD",
                        "WITH",
                        "DEFAULT",
                        "FAILED_LOGIN_ATTEMPTS",
                        "PASSWORD_LOCK_TIME",
                        "COMMENT",
                        "ATTRIBUTE",
                        "DISCARD");
                return new AccountOptions(requireTls, locked);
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

    private static String parsePrivilege(TokenCursor tokens) {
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
            throw SqlException.unsupported("column privileges");
        }
        return String.join(" ", words);
    }

    private static boolean isAtGrantee(TokenCursor tokens) {
        return tokens.isAt("TO") || tokens.isAt("FROM");
    }

    private static PrivilegeLevel parseLevel(TokenCursor tokens) {

        tokens.expect("ON");
        tokens.rejectUnsupported("privileges on a ", "FUNCTION", "PROCEDURE");
        tokens.accept("TABLE");
        if (tokens.accept("*")) {
            return new PrivilegeLevel(tokens.acceptSequence(".", "*"), null, null);
        }
        TableName name = NameParser.parseTableName(tokens);
        return name.database() == null && tokens.acceptSequence(".", "*")
                ? new PrivilegeLevel(false, name.name(), null)
                : new PrivilegeLevel(false, name.database(), name.name());
    }
}
