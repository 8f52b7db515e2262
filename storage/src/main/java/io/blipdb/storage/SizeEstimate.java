package io.blipdb.storage;

/** The approximate number of keys in a range, and their approximate size in the store. */
public record SizeEstimate(long keyCount, long sizeBytes) {}
