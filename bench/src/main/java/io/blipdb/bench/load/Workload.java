package io.blipdb.bench.load;

/** Creates the operations of one load thread. An operation is created when a connection is free to run it. */
public interface Workload {
    Operation createWrite();

    Operation createRead();
}
