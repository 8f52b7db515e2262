package io.blipdb.testkit.simulation.model;

import org.jspecify.annotations.Nullable;

/** An event. A sale changes {@code sold}, is guarded by {@code capacity} too, and does not depend on {@code price}. */
public record Row(long sold, long capacity, long price) {
    /** The columns, in the order of their slots. */
    public enum Column {
        SOLD,
        CAPACITY,
        PRICE
    }

    public static final Row INITIAL = new Row(0, 2, 0);

    public long getValue(Column column) {
        return switch (column) {
            case SOLD -> sold;
            case CAPACITY -> capacity;
            case PRICE -> price;
        };
    }

    /** Returns this row with the next value of {@code column}. Values wrap around, so that guards keep changing. */
    public Row advanceValue(Column column) {
        return switch (column) {
            case SOLD -> new Row((sold + 2) % 3, capacity, price);
            case CAPACITY -> new Row(sold, (capacity + 3) % 5, price);
            case PRICE -> new Row(sold, capacity, price + 1);
        };
    }

    /** Returns this row after a sale or a refund, or null if {@code sold} would leave the range from 0 to capacity. */
    public @Nullable Row addSales(long amount) {
        return sold + amount >= 0 && sold + amount <= capacity ? new Row(sold + amount, capacity, price) : null;
    }
}
