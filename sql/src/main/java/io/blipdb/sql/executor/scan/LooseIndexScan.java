package io.blipdb.sql.executor.scan;

import com.google.common.collect.Iterables;
import io.blipdb.sql.executor.RowConsumer;
import io.blipdb.sql.executor.RowSource;
import io.blipdb.sql.executor.StatementContext;
import io.blipdb.sql.expression.Expression;
import io.blipdb.sql.type.codec.KeyPart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads only the first matching row of each group of index entries, for a consumer to which duplicates make no
 * difference: DISTINCT, MIN and MAX. A write to the rest of a group cannot change the result.
 *
 * @param scan takes no locks
 * @param groupParts the leading parts of the index, whose values identify a group
 * @param conditions what a matching row satisfies
 * @param extremeSlot the argument of MIN or MAX, which follows {@code groupParts}, or {@link RowAccess#NO_SLOT}. A
 *     group is read up to a row in which it is not NULL.
 * @param readsBothEnds whether the last matching row of each group is read too
 */
public record LooseIndexScan(
        IndexScan scan, List<KeyPart> groupParts, List<Expression> conditions, int extremeSlot, boolean readsBothEnds)
        implements RowSource {
    @Override
    public boolean produceRows(@Nullable Object[] frame, StatementContext context, RowConsumer consumer) {
        try (IndexCursor cursor = scan.openCursor(frame, context)) {
            while (loadNextMatch(cursor, frame, context)) {
                boolean isDecisive = hasExtremeValue(frame);
                if (!consumer.acceptRow()) {
                    return false;
                }
                if (isDecisive) {
                    KeyRange group = cursor.getGroupRange(groupParts);
                    if (readsBothEnds && loadLastMatch(cursor, group, frame, context) && !consumer.acceptRow()) {
                        return false;
                    }
                    cursor.skipRange(group);
                }
            }
        }
        return true;
    }

    private boolean hasExtremeValue(@Nullable Object[] frame) {
        return extremeSlot == RowAccess.NO_SLOT || frame[extremeSlot] != null;
    }

    private boolean loadLastMatch(
            IndexCursor cursor, KeyRange group, @Nullable Object[] frame, StatementContext context) {
        try (IndexCursor opposite = cursor.openOpposite(group)) {
            while (loadNextMatch(opposite, frame, context)) {
                if (hasExtremeValue(frame)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean loadNextMatch(IndexCursor cursor, @Nullable Object[] frame, StatementContext context) {
        while (cursor.next()) {
            if (scan.loadEntry(cursor, frame, context)
                    && Iterables.all(conditions, condition -> condition.isTrue(frame, context))) {
                return true;
            }
        }
        return false;
    }
}
