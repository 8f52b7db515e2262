package io.blipdb.group;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Temporary: the pacing variants that the file named by BLIPDB_VARIANT_FILE selects. */
public final class Variant {
    private static volatile String letters = "";

    public static long deadlineNanos;

    static {
        String path = System.getenv("BLIPDB_VARIANT_FILE");
        if (path != null) {
            Thread.ofPlatform().daemon().start(() -> {
                try {
                    while (true) {
                        letters = Files.readString(Path.of(path));
                        Thread.sleep(50);
                    }
                } catch (IOException | InterruptedException e) {
                    throw new IllegalStateException(e);
                }
            });
        }
    }

    private static final java.util.Map<String, java.util.concurrent.atomic.AtomicLongArray> WAITS =
            new java.util.concurrent.ConcurrentHashMap<>();

    private Variant() {}

    public static void recordWait(String name, long nanos) {
        var totals = WAITS.computeIfAbsent(name, _ -> new java.util.concurrent.atomic.AtomicLongArray(4));
        totals.incrementAndGet(0);
        totals.addAndGet(1, nanos / 1000);
        if (nanos > 5_000_000) {
            totals.incrementAndGet(nanos > 15_000_000 ? 3 : 2);
        }
    }

    public static void addWaitsTo(java.util.Map<String, Long> values) {
        WAITS.forEach((name, totals) -> {
            for (int index = 0; index < 4; index++) {
                values.put("wait_" + name + "_" + index, totals.get(index));
            }
        });
    }

    public static boolean has(char letter) {
        return letters.indexOf(letter) >= 0;
    }
}
