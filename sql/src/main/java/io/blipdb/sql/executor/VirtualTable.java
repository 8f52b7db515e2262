package io.blipdb.sql.executor;

import io.blipdb.sql.account.RequiredPrivilege;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read-only table whose rows are computed when it is scanned. Immutable. */
public interface VirtualTable {
    List<ResultColumn> getColumns();

    /**
     * Returns whether the rows describe only this node. A statement that reads only such tables is LOCAL, so that
     * monitoring never waits for the group; any other makes it a READ.
     */
    boolean isLocal();

    /** Returns null if every account may query the table. */
    @Nullable
    RequiredPrivilege findRequiredPrivilege();

    /** Returns the rows that the session's account may see. */
    List<@Nullable Object[]> getRows(StatementContext context);
}
