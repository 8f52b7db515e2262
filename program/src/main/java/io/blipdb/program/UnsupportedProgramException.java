package io.blipdb.program;

/** Ends a program, whatever handlers it has, because it has reached what the message names. */
public final class UnsupportedProgramException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnsupportedProgramException(String construct) {
        super(construct);
    }
}
