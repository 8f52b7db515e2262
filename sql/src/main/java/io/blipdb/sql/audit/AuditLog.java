package io.blipdb.sql.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** One node's audit log, in JSON lines. No method but {@link #close} waits for the disk. Thread-safe. */
public final class AuditLog implements AutoCloseable {
    /** With ASCII only, no text of a user can end a line or control a terminal. */
    private static final JsonMapper MAPPER =
            JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

    /** A fixed width lets the lines of several files be merged by sorting. */
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(6).toFormatter();

    /** Bytes that are not UTF-8 and a truncation leave these, and a JSON parser may refuse them. */
    private static final Pattern UNPAIRED_SURROGATE = Pattern.compile("\\p{Cs}");

    private final String nodeName;
    private final Map<AuditCategory, AuditWriter> writers = new EnumMap<>(AuditCategory.class);

    public AuditLog(AuditSinks sinks, String nodeName) {
        this.nodeName = nodeName;
        for (AuditCategory category : AuditCategory.values()) {
            writers.put(
                    category,
                    new AuditWriter(
                            sinks.createSink(category),
                            count -> encodeRecord(createRecord("gap").put("lost_records", count))));
        }
    }

    public ObjectNode createRecord(String event) {
        return MAPPER.createObjectNode()
                .put("time", TIME_FORMAT.format(Instant.now()))
                .put("node", nodeName)
                .put("event", event);
    }

    /** Queues {@code record}, or counts it as lost if the queue is full. */
    public void appendRecord(AuditCategory category, ObjectNode record) {
        getWriter(category).appendLine(encodeRecord(record), null);
    }

    /** Like {@link #appendRecord}. The result completes once {@code record} is synced, or fails with error 1026. */
    public CompletableFuture<?> appendDurably(AuditCategory category, ObjectNode record) {
        var completion = new CompletableFuture<Boolean>();
        getWriter(category).appendLine(encodeRecord(record), completion);
        return completion;
    }

    public Map<String, String> listStatusVariables() {
        long lostCount =
                writers.values().stream().mapToLong(AuditWriter::getLostCount).sum();
        long delaySeconds = writers.values().stream()
                .mapToLong(AuditWriter::getDelaySeconds)
                .max()
                .orElseThrow();
        return Map.of(
                "blipdb_audit_lost_records",
                Long.toString(lostCount),
                "blipdb_audit_delay_seconds",
                Long.toString(delaySeconds));
    }

    @Override
    public void close() {
        writers.values().forEach(AuditWriter::close);
    }

    private AuditWriter getWriter(AuditCategory category) {
        return requireNonNull(writers.get(category));
    }

    private static byte[] encodeRecord(ObjectNode record) {
        for (Map.Entry<String, JsonNode> field : record.properties()) {
            String text = field.getValue().stringValue("");
            if (text.chars().anyMatch(unit -> Character.isSurrogate((char) unit))) {
                field.setValue(
                        record.stringNode(UNPAIRED_SURROGATE.matcher(text).replaceAll("\uFFFD")));
            }
        }
        return Bytes.concat(MAPPER.writeValueAsBytes(record), new byte[] {'\n'});
    }
}
