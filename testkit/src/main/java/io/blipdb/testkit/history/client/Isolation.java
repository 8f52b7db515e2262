package io.blipdb.testkit.history.client;

import java.util.random.RandomGenerator;

/** The isolation levels, strongest first. */
public enum Isolation {
    SERIALIZABLE,
    REPEATABLE_READ,
    READ_COMMITTED;

    public static Isolation chooseLevel(RandomGenerator random) {
        return values()[random.nextInt(values().length)];
    }

    public String toSql() {
        return name().replace('_', ' ');
    }
}
