package io.blipdb.sql.metadata;

import static io.blipdb.sql.metadata.MetadataSource.CATALOG_NAME;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Grant;
import io.blipdb.sql.account.PasswordPolicy;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.account.RequiredPrivilege;
import io.blipdb.sql.account.RoleGrant;
import io.blipdb.sql.account.StatementLimits;
import io.blipdb.sql.catalog.Database;
import io.blipdb.sql.catalog.SqlQuoting;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows about accounts and their privileges. Password digests are never shown. */
final class AccountRows {
    /** As in MySQL, the privilege to read the grant tables reveals other accounts. */
    static final RequiredPrivilege READ_ACCOUNTS = RequiredPrivilege.ofDatabase(Privilege.SELECT, Database.MYSQL);

    private AccountRows() {}

    static void addUsers(MetadataSource source, RowList rows) {
        for (Account account : source.catalog().getAccounts().getAll()) {
            StatementLimits limits = requireNonNullElse(account.statementLimits(), StatementLimits.NONE);
            PasswordPolicy policy = account.getPasswordPolicy();
            Long changeEpochSecond = policy.changeEpochSecond();
            rows.addRow(
                    account.name().host(),
                    account.name().user(),
                    account.credential().plugin().getPluginName(),
                    account.tlsRequired() ? "ANY" : "",
                    account.locked() ? "Y" : "N",
                    (long) account.maxConnectionCount(),
                    BigDecimal.valueOf(limits.timeoutMillis(), 3).toPlainString(),
                    (long) limits.maxConcurrentCount(),
                    account.credential().hasPassword() ? "<secret>" : "",
                    policy.expired() ? "Y" : "N",
                    changeEpochSecond == null ? null : Instant.ofEpochSecond(changeEpochSecond),
                    policy.lifetimeDays());
        }
    }

    static void addRoleGrants(MetadataSource source, RowList rows) {
        for (Account account : source.catalog().getAccounts().getAll()) {
            for (RoleGrant grant : account.roles()) {
                rows.addRow(
                        grant.role().host(),
                        grant.role().user(),
                        account.name().host(),
                        account.name().user(),
                        grant.adminOption() ? "Y" : "N");
            }
        }
    }

    static void addPrivileges(MetadataSource source, Privilege.Level level, RowList rows) {
        for (Account account : listVisibleAccounts(source)) {
            getGrantsWithUsage(account).stream()
                    .filter(grant ->
                            grant.scope().getLevel() == level && grant.scope().column() == null)
                    .forEach(grant -> addGrant(account.name().toString(), grant, rows));
        }
    }

    static void addColumnPrivileges(MetadataSource source, RowList rows) {
        for (Account account : listVisibleAccounts(source)) {
            for (Grant grant : account.grants()) {
                PrivilegeScope scope = grant.scope();
                if (scope.column() != null) {
                    rows.addRow(
                            account.name().toString(),
                            CATALOG_NAME,
                            scope.database(),
                            scope.table(),
                            scope.column(),
                            Privilege.SELECT.getSqlName(),
                            account.getGrantedPrivileges(scope.withColumn(null)).contains(Privilege.GRANT_OPTION));
                }
            }
        }
    }

    /** Adds the rows of mysql.procs_priv. */
    static void addRoutinePrivileges(MetadataSource source, RowList rows) {
        for (Account account : source.catalog().getAccounts().getAll()) {
            for (Grant grant : account.grants()) {
                PrivilegeScope scope = grant.scope();
                if (scope.routineKind() != null) {
                    rows.addRow(
                            account.name().host(),
                            scope.database(),
                            account.name().user(),
                            scope.table(),
                            scope.routineKind(),
                            Stream.of(Privilege.EXECUTE, Privilege.ALTER_ROUTINE, Privilege.GRANT_OPTION)
                                    .filter(grant.privileges()::contains)
                                    .map(privilege -> switch (privilege) {
                                        case EXECUTE -> "Execute";
                                        case ALTER_ROUTINE -> "Alter Routine";
                                        default -> "Grant";
                                    })
                                    .collect(joining(",")));
                }
            }
        }
    }

    private static Collection<Account> listVisibleAccounts(MetadataSource source) {
        Account reader = source.getAccount();
        return reader.hasPrivilege(READ_ACCOUNTS)
                ? source.catalog().getAccounts().getAll()
                : List.of(reader);
    }

    /** Adds the rows of SHOW GRANTS. */
    static void addGrantStatements(Account account, RowList rows) {
        for (Grant grant : getGrantsWithUsage(account)) {
            PrivilegeScope scope = grant.scope();
            boolean abbreviated = scope.database() != null
                    && scope.routineKind() == null
                    && grant.privileges().containsAll(Privilege.getAll(scope.getLevel()));
            rows.addRow("GRANT " + (abbreviated ? "ALL PRIVILEGES" : String.join(", ", getPrivilegeNames(grant)))
                    + (scope.column() == null ? "" : " (" + quoteScopePart(scope.column()) + ")")
                    + " ON " + (scope.routineKind() == null ? "" : scope.routineKind() + " ")
                    + quoteScopePart(scope.database()) + "." + quoteScopePart(scope.table())
                    + " TO " + SqlQuoting.quoteAccount(account.name())
                    + (grant.privileges().contains(Privilege.GRANT_OPTION) ? " WITH GRANT OPTION" : ""));
        }
    }

    private static void addGrant(String grantee, Grant grant, RowList rows) {
        PrivilegeScope scope = grant.scope();
        boolean grantable = grant.privileges().contains(Privilege.GRANT_OPTION);
        for (String name : getPrivilegeNames(grant)) {
            switch (scope.getLevel()) {
                case GLOBAL -> rows.addRow(grantee, CATALOG_NAME, name, grantable);
                case DATABASE -> rows.addRow(grantee, CATALOG_NAME, scope.database(), name, grantable);
                case TABLE, ROUTINE ->
                    rows.addRow(grantee, CATALOG_NAME, scope.database(), scope.table(), name, grantable);
            }
        }
    }

    /** An account without global privileges is listed with an empty global grant, called USAGE. */
    private static List<Grant> getGrantsWithUsage(Account account) {
        Grant globalGrant = new Grant(PrivilegeScope.GLOBAL, account.getGrantedPrivileges(PrivilegeScope.GLOBAL));
        return Stream.concat(Stream.of(globalGrant), account.grants().stream())
                .distinct()
                .toList();
    }

    private static List<String> getPrivilegeNames(Grant grant) {
        List<String> names = grant.privileges().stream()
                .filter(privilege -> privilege != Privilege.GRANT_OPTION)
                .map(Privilege::getSqlName)
                .toList();
        return names.isEmpty() ? List.of("USAGE") : names;
    }

    private static String quoteScopePart(@Nullable String name) {
        return name == null ? "*" : SqlQuoting.quoteIdentifier(name);
    }
}
