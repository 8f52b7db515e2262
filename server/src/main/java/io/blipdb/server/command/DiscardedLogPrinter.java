package io.blipdb.server.command;

import io.blipdb.group.format.Payloads;
import io.blipdb.group.log.DiscardedFile;
import io.blipdb.group.log.LogDirectory;
import io.blipdb.group.log.LogEntry;
import io.blipdb.replication.Keys;
import io.blipdb.replication.certification.Writeset;
import io.blipdb.server.admin.NodeControl;
import io.blipdb.sql.metadata.WritesetText;
import io.blipdb.storage.Mutation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Prints the transactions in one {@link DiscardedFile}. */
final class DiscardedLogPrinter {
    private final NodeControl node;
    private final WritesetText text;

    /** The fragments of each origin's incomplete message. Messages of one fragment may pass it. */
    private final Map<Integer, List<byte[]>> fragmentsByOriginId = new TreeMap<>();

    /** {@code node} supplies the tables' definitions. */
    DiscardedLogPrinter(NodeControl node) throws IOException {
        this.node = node;
        this.text = new WritesetText(node.listTableRecords(), this::readValue, line -> System.out.println("  " + line));
    }

    void printFile(LogDirectory directory, DiscardedFile file) throws IOException {
        System.out.println("log/" + file.getName());
        file.readEntries(directory, this::printEntry);
    }

    private void printEntry(LogEntry entry) {
        byte[] fragment = entry.payload();
        if (!Payloads.isFragment(fragment)) {
            return;
        }
        int originId = Payloads.getOriginId(fragment);
        if (Payloads.isFirstFragment(fragment) && Payloads.isLastFragment(fragment)) {
            printMessage(entry, List.of(fragment));
            return;
        }
        if (Payloads.isFirstFragment(fragment)) {
            fragmentsByOriginId.put(originId, new ArrayList<>());
        }
        List<byte[]> fragments = fragmentsByOriginId.get(originId);
        if (fragments == null) {
            if (Payloads.isLastFragment(fragment)) {
                System.out.printf(
                        "seqno %d, from member id %d: a large transaction that began before this file%n",
                        entry.seqno(), originId);
            }
            return;
        }
        // The fragment after a preview is a trailer, which holds no rows.
        if (fragments.isEmpty() || !Payloads.isEndOfPreview(fragments.getLast())) {
            fragments.add(fragment);
        }
        if (Payloads.isLastFragment(fragment)) {
            fragmentsByOriginId.remove(originId);
            printMessage(entry, fragments);
        }
    }

    private void printMessage(LogEntry lastEntry, List<byte[]> fragments) {
        byte[] message = Payloads.assembleMessage(fragments);
        if (Writeset.isWriteset(message)) {
            System.out.printf(
                    "seqno %d, from member id %d:%n", lastEntry.seqno(), Payloads.getOriginId(lastEntry.payload()));
            Writeset writeset = Writeset.decode(message);
            // A transaction can both create a table and fill it.
            Predicate<Mutation> isCatalogChange =
                    mutation -> Keys.getKeyspaceId(mutation.key()) == Keys.CATALOG_KEYSPACE_ID;
            writeset.mutations().stream().filter(isCatalogChange).forEach(this::printMutation);
            writeset.mutations().stream().filter(isCatalogChange.negate()).forEach(this::printMutation);
            writeset.deltas().forEach(text::describeDelta);
        }
    }

    private void printMutation(Mutation mutation) {
        switch (mutation) {
            case Mutation.Put put -> text.describeWrite(put.key(), put.copyValue());
            case Mutation.Delete delete -> text.describeWrite(delete.key(), null);
            case Mutation.DeleteRange range -> text.describeRangeDeletion(range.key());
        }
    }

    private byte @Nullable [] readValue(byte[] key) {
        try {
            return node.readValue(key);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
