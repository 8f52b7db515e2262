package io.blipdb.sql.session;

import io.blipdb.replication.ChildKeyspaces;
import io.blipdb.replication.StatementControl;
import io.blipdb.replication.StatementKind;
import io.blipdb.replication.Transaction;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.Privilege;
import io.blipdb.sql.account.PrivilegeScope;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.parser.tree.SchemaStatement;
import io.blipdb.sql.session.plan.Plan;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.variable.SystemVariable;
import io.blipdb.sql.session.variable.SystemVariables;
import io.blipdb.sql.session.variable.TransactionCharacteristics;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What each execution of a shared plan requires of its session, besides privileges: write access and unchanged names. */
final class PlanPreconditions {
    private PlanPreconditions() {}

    static void checkExecutable(Plan plan, SessionState state, Account account, @Nullable Transaction transaction) {
        if (plan.needsWriteAccess()) {
            checkWritable(state, account);
        } else if (plan.syntax() instanceof SchemaStatement && !plan.readsOnlyMetadata()) {
            // The variable read_only permits DDL of temporary tables, but the access mode does not.
            checkAccessMode(state.getTransaction().getClientCharacteristics());
        }
        if (transaction != null) {
            // The plan for the snapshot may differ from the one that the statement began with.
            StatementControl control = transaction.getStatementControl();
            ChildKeyspaces children = plan.findChildKeyspaces();
            if (!Objects.equals(control.getLockPolicy().children(), children)) {
                control.updateLockPolicy(policy -> policy.withChildren(children));
            }
            if (control.getLockPolicy().kind().isAppend() && plan.getStatementKind(false) == StatementKind.WRITE) {
                control.updateLockPolicy(policy -> policy.withKind(StatementKind.WRITE));
            }
        }
        if (transaction != null
                && (plan.changesData() || !state.getTransaction().isAutocommitted())) {
            recordDescriptorReads(plan, transaction);
        }
    }

    static void checkWritable(SessionState state, Account account) {
        checkAccessMode(state.getTransaction().getCharacteristics());
        SqlException refusal = findReadOnlyError(state.getVariables(), account);
        if (refusal != null) {
            throw refusal;
        }
    }

    private static void checkAccessMode(TransactionCharacteristics characteristics) {
        if (characteristics.readOnly()) {
            throw new SqlException(ErrorCode.CANT_EXECUTE_IN_READ_ONLY_TRANSACTION);
        }
    }

    /** Returns error 1290 if {@code read_only} or {@code super_read_only} keeps {@code account} from writing. */
    static @Nullable SqlException findReadOnlyError(SystemVariables variables, Account account) {
        if (!variables.isEnabled(SystemVariable.READ_ONLY)) {
            return null;
        }
        if (variables.isEnabled(SystemVariable.SUPER_READ_ONLY)) {
            return new SqlException(ErrorCode.OPTION_PREVENTS_STATEMENT, "--super-read-only");
        }
        return account.hasPrivilege(Privilege.SUPER, PrivilegeScope.GLOBAL)
                ? null
                : new SqlException(ErrorCode.OPTION_PREVENTS_STATEMENT, "--read-only");
    }

    /**
     * RENAME TABLE, TRUNCATE, ALTER TABLE and ALTER VIEW change what a name denotes without a conflict on any row that
     * was read or locked through it. The descriptor supplies that conflict, to a commit and to a snapshot advance.
     */
    private static void recordDescriptorReads(Plan plan, Transaction transaction) {
        for (byte[] key : plan.descriptorKeys()) {
            if (plan.hasLockingRead() || plan.changesData()) {
                transaction.requireUnchanged(key);
            } else {
                transaction.recordPlainRead(key);
            }
        }
    }
}
