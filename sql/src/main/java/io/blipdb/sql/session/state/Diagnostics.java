package io.blipdb.sql.session.state;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.blipdb.program.Condition;
import io.blipdb.sql.error.ErrorCode;
import io.blipdb.sql.error.ProgramException;
import io.blipdb.sql.error.SqlException;
import io.blipdb.sql.executor.SessionMetadata.Diagnostic;
import io.blipdb.sql.session.variable.SessionMemory;
import io.blipdb.sql.session.variable.SystemVariable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The notes, warnings and error of one statement. All are counted, and the first {@code max_error_count} are kept. */
public final class Diagnostics {
    public static final long MAX_RETAINED_COUNT = (Long) SystemVariable.MAX_ERROR_COUNT.getDefaultValue();

    /** The length of MySQL's message buffer. A message can quote a value of any size. */
    private static final int MAX_MESSAGE_LENGTH = 512;

    private static final int ENTRY_OVERHEAD_BYTES = 96;

    /** An immutable copy. */
    public record Contents(List<Diagnostic> entries, long totalCount, long errorCount) {}

    private final List<Diagnostic> entries = new ArrayList<>();
    private final SessionMemory memory = new SessionMemory();
    private long totalCount;
    private long errorCount;

    public void addNote(ErrorCode code, String message) {
        addEntry("Note", code, message);
    }

    public void addWarning(ErrorCode code, String message) {
        addEntry("Warning", code, message);
    }

    public void addError(SqlException error) {
        if (error instanceof ProgramException) {
            addCondition(ProgramException.toCondition(error));
            return;
        }
        errorCount++;
        addEntry("Error", error.getCode(), Strings.nullToEmpty(error.getMessage()));
    }

    public void addCondition(Condition condition) {
        errorCount += condition.level() == Condition.Level.ERROR ? 1 : 0;
        if (tryCountEntry(condition.message())) {
            entries.add(Diagnostic.ofCondition(condition, truncateMessage(condition.message())));
        }
    }

    public List<Diagnostic> getEntries() {
        return List.copyOf(entries);
    }

    public long getTotalCount() {
        return totalCount;
    }

    public long getErrorCount() {
        return errorCount;
    }

    public void clear() {
        if (totalCount > 0) {
            entries.clear();
            memory.releaseAll();
            totalCount = 0;
            errorCount = 0;
        }
    }

    /** Returns null if there are no diagnostics. */
    public @Nullable Contents copyContents() {
        return totalCount == 0 ? null : new Contents(getEntries(), totalCount, errorCount);
    }

    public void restoreContents(@Nullable Contents contents) {
        clear();
        if (contents != null) {
            entries.addAll(contents.entries());
            totalCount = contents.totalCount();
            errorCount = contents.errorCount();
        }
    }

    private void addEntry(String level, ErrorCode code, String message) {
        if (tryCountEntry(message)) {
            entries.add(new Diagnostic(level, code.getNumber(), truncateMessage(message)));
        }
    }

    /** Returns whether the entry is also kept. */
    private boolean tryCountEntry(String message) {
        return totalCount++ < MAX_RETAINED_COUNT
                && memory.tryAddUsage(ENTRY_OVERHEAD_BYTES + 2L * Math.min(message.length(), MAX_MESSAGE_LENGTH));
    }

    public static String truncateMessage(String message) {
        return Ascii.truncate(message, MAX_MESSAGE_LENGTH, "");
    }
}
