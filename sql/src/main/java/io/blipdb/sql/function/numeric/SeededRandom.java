package io.blipdb.sql.function.numeric;

/** The sequence of MySQL's {@code RAND(seed)}, on which applications rely for a repeatable shuffle. */
final class SeededRandom {
    private static final long MODULUS = 0x3FFF_FFFF;

    private long first;
    private long second;

    SeededRandom(int seed) {
        first = Integer.toUnsignedLong(seed * 0x1_0001 + 55_555_555) % MODULUS;
        second = Integer.toUnsignedLong(seed * 0x1000_0001) % MODULUS;
    }

    double nextDouble() {
        first = (first * 3 + second) % MODULUS;
        second = (first + second + 33) % MODULUS;
        return (double) first / MODULUS;
    }
}
