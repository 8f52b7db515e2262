package io.blipdb.group.transport;

/** Where a member listens. {@code name} must match its certificate, and {@code host} is resolved on every dial. */
public record PeerAddress(int memberId, String name, String host, int port) {}
