package io.blipdb.sql.session.command;

import io.blipdb.replication.TransactionManager;
import io.blipdb.sql.account.Account;
import io.blipdb.sql.account.AccountName;
import io.blipdb.sql.executor.ResultSink;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.parser.tree.WriteStatement;
import io.blipdb.sql.session.lock.TableLocks;
import io.blipdb.sql.session.state.SessionState;
import io.blipdb.sql.session.variable.GlobalVariables;
import io.blipdb.sql.type.TypedValue;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link SessionCommand} may do beyond what any statement may. */
public interface CommandContext extends StatementContext {
    SessionState getState();

    GlobalVariables getGlobalVariables();

    Account getAccount();

    TransactionManager getTransactionManager();

    TableLocks getTableLocks();

    /** Precedes an effect that cannot be undone. The statement may still be restarted here, but not afterwards. */
    void preventRepetition();

    /** Blocks for {@code duration}, or throws if the statement is killed. */
    void sleepInterruptibly(Duration duration);

    void killConnection(long connectionId, boolean queryOnly);

    /** Closes the connection once the statement is answered. */
    void disconnectAfterReply();

    void prepareNamedStatement(String name, String sql);

    void closeNamedStatement(String name);

    /** Plans {@code statement} and executes it in the current transaction. */
    void executeWrite(WriteStatement statement, ResultSink sink);

    /** Runs the procedure of {@code call} with {@code arguments}, as far as one statement can. */
    void startCall(CallCommand call, List<TypedValue> arguments, ResultSink sink);

    /** Runs the next part of the CALL that the statement belongs to. */
    void resumeCall(ResultSink sink);

    /** Ends the blocks of all accounts after failed logins, and restarts their counts. */
    void clearLoginFailures();

    /** Returns the session's account as stored, with its inactive roles too. */
    Account getStoredAccount();

    /** Activates {@code roles}, or the default roles if that is null. */
    void setActiveRoles(@Nullable List<AccountName> roles);
}
