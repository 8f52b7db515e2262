package io.blipdb.group;

import java.nio.file.*;
import java.util.*;
import java.util.function.Supplier;

/** Temporary: switches variants by the wall clock, on all nodes at once, and prints the counters of each slice. */
public final class Variant {
    private static final List<String> NAMES = List.of(System.getProperty("variants",
            "base,nocompress,other,other+nice,other+nice+half,other+nice+double,preempt+nice,double").split(","));
    private static final long SLICE_MILLIS = Long.getLong("slice", 2000);
    public static volatile String name = "base";
    public static volatile Supplier<Map<String, Long>> counters = Map::of;

    static {
        Thread.ofPlatform().daemon().name("variant").start(Variant::run);
    }

    private static void run() {
        try {
            while (true) {
                long slice = System.currentTimeMillis() / SLICE_MILLIS;
                List<String> order = new ArrayList<>(NAMES);
                Collections.shuffle(order, new SplittableRandom(slice / NAMES.size()));
                name = order.get((int) (slice % NAMES.size()));
                Thread.sleep(200);
                Map<String, Long> before = sample();
                Thread.sleep(Math.max(1, (slice + 1) * SLICE_MILLIS - System.currentTimeMillis()));
                StringBuilder line = new StringBuilder("VARIANT " + slice + " " + name);
                sample().forEach((key, value) -> line.append(" " + key + "=" + (value - before.getOrDefault(key, 0L))));
                System.err.println(line);
            }
        } catch (Exception e) {
            e.printStackTrace();
        }
    }

    private static final Map<String, Path> THREADS = new HashMap<>();

    private static Map<String, Long> sample() throws Exception {
        Map<String, Long> values = new TreeMap<>();
        counters.get().forEach((key, value) -> {
            if (key.startsWith("stage_") || key.equals("local_commits")) values.put(key.replace("stage_", ""), value);
        });
        values.put("nanos", System.nanoTime());
        if (THREADS.size() < 2) {
            try (var tasks = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
                for (Path task : tasks) {
                    try {
                        String comm = Files.readString(task.resolve("comm")).trim();
                        if (comm.equals("group") || comm.equals("log-writer")) THREADS.putIfAbsent(comm, task);
                    } catch (java.io.IOException _) {
                    }
                }
            }
        }
        for (var thread : THREADS.entrySet()) {
            String[] fields = Files.readString(thread.getValue().resolve("schedstat")).trim().split(" ");
            values.put(thread.getKey() + "_run", Long.parseLong(fields[0]));
            values.put(thread.getKey() + "_wait", Long.parseLong(fields[1]));
        }
        values.put("process", ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos());
        String[] cpu = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +");
        values.put("machine", 10_000_000 * java.util.stream.IntStream.of(1, 2, 3, 6, 7).mapToLong(i -> Long.parseLong(cpu[i])).sum());
        values.put("steal", 10_000_000 * Long.parseLong(cpu[8]));
        for (String line : Files.readAllLines(Path.of("/proc/self/net/dev"))) {
            String[] fields = line.trim().split("[: ]+");
            if (line.contains(":") && !List.of("lo", "eth0", "mesh0").contains(fields[0])) {
                values.merge("bytes", Long.parseLong(fields[1]) + Long.parseLong(fields[9]), Long::sum);
                values.merge("packets", Long.parseLong(fields[2]) + Long.parseLong(fields[10]), Long::sum);
            }
        }
        return values;
    }
}
