package io.blipdb.sql.parser;

import com.google.common.base.Ascii;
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
import io.blipdb.sql.parser.tree.ProgramKind;
import io.blipdb.sql.parser.tree.TableName;
import io.blipdb.sql.parser.tree.UserName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses account management statements, each after its leading keywords. */
final class AccountParser {
    private static final String ANY_HOST = "%";

    private AccountParser() {}

    static CreateUser parseCreateUser(TokenCursor tokens, boolean orReplace) {
        boolean ifNotExists = SchemaParser.acceptIfNotExists(tokens);
        return new CreateUser(
                tokens.parseList(_ -> parseSpecification(tokens, false)),
                parseDefaultRoles(tokens),
                ifNotExists,
                AccountOptionParser.parseOptions(tokens),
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
        return new AlterUser(
                users, parseDefaultRoles(tokens), ifExists, AccountOptionParser.parseOptions(tokens), false);
    }

    static AlterUser parseSetPassword(TokenCursor tokens) {
        UserName user = tokens.accept("FOR") ? parseUserOrCurrent(tokens) : null;
        tokens.rejectUnsupported("SET PASSWORD ", "TO");
        tokens.expect("=");
        UserSpecification specification =
                new UserSpecification(user, null, parsePassword(tokens), null, parseRetention(tokens));
        return new AlterUser(List.of(specification), List.of(), false, AccountOptions.NONE, true);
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
        Boolean requireTls = AccountOptionParser.parseTlsRequirement(tokens);
        boolean withGrantOption = false;
        ResourceLimits limits = ResourceLimits.NONE;
        if (tokens.accept("WITH")) {
            withGrantOption = tokens.acceptSequence("GRANT", "OPTION");
            limits = withGrantOption && !AccountOptionParser.isAtResourceLimit(tokens)
                    ? limits
                    : AccountOptionParser.parseResourceLimits(tokens);
            withGrantOption |= tokens.acceptSequence("GRANT", "OPTION");
        }
        tokens.rejectUnsupported("GRANT ... ", "AS");
        return new Grant(
                privileges,
                selectColumns,
                level,
                users,
                new AccountOptions(requireTls, limits, AccountStatement.PasswordOptions.NONE, null),
                withGrantOption);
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

    private static List<UserName> parseDefaultRoles(TokenCursor tokens) {
        return tokens.acceptSequence("DEFAULT", "ROLE") ? RoleParser.parseNames(tokens) : List.of();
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
