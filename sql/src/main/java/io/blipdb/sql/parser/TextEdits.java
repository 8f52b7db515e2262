package io.blipdb.sql.parser;

import io.blipdb.sql.parser.TokenCursor.TextRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects edits of a statement that do not overlap. Offsets are those of the original text. */
final class TextEdits {
    private record Edit(int start, int end, String text) {}

    private final List<Edit> edits = new ArrayList<>();

    void replaceText(int start, int end, String text) {
        edits.add(new Edit(start, end, text));
    }

    void insertText(int offset, String text) {
        replaceText(offset, offset, text);
    }

    boolean hasEditWithin(TextRange range) {
        return edits.stream().anyMatch(edit -> edit.start() >= range.start() && edit.end() <= range.end());
    }

    /** Insertions at one offset keep their order. */
    String applyTo(String sql) {
        edits.sort(Comparator.comparingInt(Edit::start).thenComparingInt(Edit::end));
        var text = new StringBuilder();
        int previousEnd = 0;
        for (Edit edit : edits) {
            text.append(sql, previousEnd, edit.start()).append(edit.text());
            previousEnd = edit.end();
        }
        return text.append(sql, previousEnd, sql.length()).toString();
    }
}
