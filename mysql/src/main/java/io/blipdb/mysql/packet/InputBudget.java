package io.blipdb.mysql.packet;

import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.MemoryAccount;

/**
 * One connection's share of the memory that all connections may hold in requests and uploaded files. Without a common
 * limit, a few dozen clients that each send a packet of the maximum size would exhaust the heap.
 */
public final class InputBudget {
    /** A request is held as received, as text, and as the values of its literals. */
    private static final int COPY_COUNT = 3;

    private final MemoryAccount account;

    public InputBudget() {
        this(MemoryAccount.createForRequests());
    }

    InputBudget(MemoryAccount account) {
        this.account = account;
    }

    /** Accounts for {@code sizeBytes} more, or throws error 1041. */
    public void reserveBytes(int sizeBytes) {
        if (!account.tryReserve((long) COPY_COUNT * sizeBytes)) {
            throw new SqlException(
                    ErrorCode.OUT_OF_RESOURCES, "concurrent large requests exceed the node's input buffer limit");
        }
    }

    public MemoryAccount getAccount() {
        return account;
    }

    public void releaseAll() {
        account.reset();
    }
}
