package io.blipdb.testkit.simulation.environment;

import java.io.IOException;

/** A disk failure that the simulation caused on purpose. */
public final class InjectedIoException extends IOException {
    private static final long serialVersionUID = 1;

    InjectedIoException() {
        super("injected I/O failure");
    }
}
