package io.blipdb.group.log;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file in which {@link Log#saveEntries} keeps entries that the log then replaces. Its name has the first position. */
public record DiscardedFile(long epoch, long firstSeqno) {
    private static final Pattern NAME_PATTERN = Pattern.compile("discarded-(\\d{1,18})-(\\d{1,18})");

    /** Returns the files in the order of their seqnos. */
    public static List<DiscardedFile> listFiles(LogDirectory directory) throws IOException {
        return directory.listFiles().stream()
                .map(NAME_PATTERN::matcher)
                .filter(Matcher::matches)
                .map(name -> new DiscardedFile(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .sorted(Comparator.comparingLong(DiscardedFile::firstSeqno))
                .toList();
    }

    public String getName() {
        return "discarded-%d-%d".formatted(epoch, firstSeqno);
    }

    /** Passes the entries to {@code consumer}, and then throws if a damaged entry hides further ones. */
    public void readEntries(LogDirectory directory, Consumer<LogEntry> consumer) throws IOException {
        try (var scanner = new SegmentScanner(directory.openFile(getName()), new Segment(0, 0, firstSeqno, 0))) {
            for (LogEntry entry = scanner.readNextEntry(); entry != null; entry = scanner.readNextEntry()) {
                consumer.accept(entry);
            }
            if (!scanner.isAtEnd()) {
                throw new IOException(
                        "%s is damaged or incomplete at seqno %d".formatted(getName(), scanner.getNextSeqno()));
            }
        }
    }
}
