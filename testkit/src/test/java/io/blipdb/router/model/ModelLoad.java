package io.blipdb.router.model;

/**
 * The clients of a run.
 *
 * @param writesPerSecond 0 for a closed loop
 * @param scale how many real statements and connections each simulated one stands for, which shortens a run
 */
record ModelLoad(int writesPerSecond, double readsPerWrite, int connectionCount, int routerThreadCount, int scale) {
    static ModelLoad createOnSale(int writesPerSecond) {
        return new ModelLoad(writesPerSecond, 20.0 / 3, 14_400, 24, 1);
    }

    static ModelLoad createClosedLoop(double readsPerWrite, int connectionCount) {
        return new ModelLoad(0, readsPerWrite, connectionCount, 6, 16);
    }

    boolean isClosedLoop() {
        return writesPerSecond == 0;
    }

    int getConnectionsPerThread() {
        return connectionCount / routerThreadCount / scale;
    }

    double computeMeanArrivalGapNanos() {
        return 1e9 / ((double) writesPerSecond / routerThreadCount / scale * (1 + readsPerWrite));
    }
}
