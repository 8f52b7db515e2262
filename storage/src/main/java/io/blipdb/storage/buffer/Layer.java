package io.blipdb.storage.buffer;

/** A write buffer as a reader at {@code version} sees it. */
record Layer(WriteBuffer buffer, long version) {
    /** Returns the layer with all mutations of {@code buffer} so far. */
    static Layer of(WriteBuffer buffer) {
        return new Layer(buffer, buffer.getVersion());
    }
}
