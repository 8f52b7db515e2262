package io.blipdb.sql.parser;

import com.google.common.collect.ImmutableSet;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.AccountStatement;
import io.blipdb.sql.parser.tree.AccountStatement.AccountOptions;
import io.blipdb.sql.parser.tree.AccountStatement.CreateUser;
import io.blipdb.sql.parser.tree.AccountStatement.Expiry;
import io.blipdb.sql.parser.tree.AccountStatement.PasswordOptions;
import io.blipdb.sql.parser.tree.AccountStatement.UserSpecification;
import io.blipdb.sql.parser.tree.RoleSelection;
import io.blipdb.sql.parser.tree.UserName;
import java.util.List;

/** Parses the statements about roles, each after its leading keywords. */
final class RoleParser {
    private static final ImmutableSet<String> ONE_WORD_PRIVILEGES =
            Keywords.splitWords("EVENT EXECUTE FILE PROCESS PROXY RELOAD SHUTDOWN SUPER");

    private RoleParser() {}

    /** Returns whether the list after GRANT or REVOKE names roles instead of privileges. */
    static boolean isAtRoleList(TokenCursor tokens) {
        boolean isName = tokens.isAt(TokenType.STRING)
                || (tokens.peek().isIdentifier() && !ONE_WORD_PRIVILEGES.contains(tokens.peekKeyword()));
        return isName
                && (tokens.peek(1).type() == TokenType.AT_NAME
                        || tokens.isAt(1, ",")
                        || tokens.isAt(1, "TO")
                        || tokens.isAt(1, "FROM"));
    }

    static AccountStatement parseCreateRole(TokenCursor tokens, boolean orReplace) {
        boolean ifNotExists = SchemaParser.acceptIfNotExists(tokens);
        return new CreateUser(
                tokens.parseList(_ -> new UserSpecification(AccountParser.parseUserName(tokens))),
                List.of(),
                ifNotExists,
                new AccountOptions(
                        null,
                        AccountStatement.ResourceLimits.NONE,
                        new PasswordOptions(new Expiry(true, null), null, null),
                        true),
                orReplace,
                true,
                tokens.acceptSequence("WITH", "ADMIN") ? AccountParser.parseUserName(tokens) : null);
    }

    static AccountStatement parseGrant(TokenCursor tokens) {
        return new AccountStatement.GrantRoles(
                parseNames(tokens), parseNamesAfter(tokens, "TO"), tokens.acceptSequence("WITH", "ADMIN", "OPTION"));
    }

    static AccountStatement parseRevoke(TokenCursor tokens, boolean adminOptionOnly) {
        return new AccountStatement.RevokeRoles(parseNames(tokens), parseNamesAfter(tokens, "FROM"), adminOptionOnly);
    }

    static AccountStatement parseSetDefaultRole(TokenCursor tokens) {
        // MariaDB has FOR instead of TO.
        return new AccountStatement.SetDefaultRoles(
                parseSelection(tokens), tokens.accept("FOR") ? parseNames(tokens) : parseNamesAfter(tokens, "TO"));
    }

    static RoleSelection parseSelection(TokenCursor tokens) {
        boolean all = tokens.accept("ALL");
        boolean hasNames = all ? tokens.accept("EXCEPT") : !tokens.accept("NONE");
        return new RoleSelection(hasNames ? parseNames(tokens) : List.of(), all);
    }

    static List<UserName> parseNames(TokenCursor tokens) {
        return tokens.parseList(AccountParser::parseUserName);
    }

    private static List<UserName> parseNamesAfter(TokenCursor tokens, String keyword) {
        if (tokens.isAt("ON")) {
            throw SqlException.unsupported("dynamic privileges");
        }
        tokens.expect(keyword);
        return parseNames(tokens);
    }
}
