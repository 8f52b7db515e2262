package io.blipdb.group;

import java.util.List;

/**
 * Consecutive deliveries. Batch boundaries differ between members, so nothing deterministic may depend on them.
 *
 * @param deliveries empty if the batch covers only internal entries; it must be acknowledged all the same
 * @param position the end of the batch, at or after the last delivery
 */
public record DeliveryBatch(List<Delivery> deliveries, DeliveryPosition position) {}
