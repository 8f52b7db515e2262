package io.blipdb.program;

/** The index of an instruction. The compiler creates it before that index is known, and sets it once. */
final class Label {
    private int index = -1;

    int getIndex() {
        return index;
    }

    void setIndex(int instructionIndex) {
        index = instructionIndex;
    }
}
