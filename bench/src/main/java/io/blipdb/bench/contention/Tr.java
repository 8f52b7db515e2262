package io.blipdb.bench.contention;
public final class Tr {
  public static volatile int mode;
  public static java.util.concurrent.BlockingQueue<Runnable> queue(boolean spins) { return new java.util.concurrent.LinkedBlockingQueue<>() { @Override public Runnable take() throws InterruptedException { while (spins && (mode & 4) != 0) { Runnable r = poll(); if (r != null) return r; Thread.onSpinWait(); } return super.take(); } }; }
  static final java.util.Set<Object> SPINNING = java.util.concurrent.ConcurrentHashMap.newKeySet();
  public static void spin(java.util.concurrent.Executor e) { if ((mode & 8) != 0 && e instanceof java.util.concurrent.ScheduledExecutorService s && SPINNING.add(e)) s.execute(new Runnable() { public void run() { if ((mode & 8) != 0) s.schedule(this, 0, java.util.concurrent.TimeUnit.NANOSECONDS); else SPINNING.remove(e); } }); }
  static final String DIR = System.getenv("TRACE_DIR");
  static final java.util.concurrent.ConcurrentLinkedQueue<Object[]> Q = new java.util.concurrent.ConcurrentLinkedQueue<>();
  static { if (DIR != null) Thread.ofPlatform().daemon().start(() -> { try (var w = new java.io.PrintWriter(DIR + "/" + ProcessHandle.current().pid())) { Runnable f = () -> { synchronized (Q) { for (Object[] e; (e = Q.poll()) != null; ) w.println(e[0] + " " + e[1] + " " + e[2]); w.flush(); } }; Runtime.getRuntime().addShutdownHook(new Thread(f)); while (true) { Thread.sleep(100); try { mode = Integer.parseInt(java.nio.file.Files.readString(java.nio.file.Path.of(DIR + ".mode")).trim()); } catch (Exception e) { } f.run(); } } catch (Exception e) { } }); }
  public static void t(String n, Object v) { if ((mode & 64) != 0) Q.add(new Object[] {System.nanoTime(), n, v}); }
}
