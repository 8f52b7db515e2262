package io.blipdb.group.log;

/**
 * A run of consecutive records in one file. It ends before the next segment's {@code firstSeqno}, whatever else the
 * file holds, so truncation never rewrites a file.
 *
 * @param id salts the record checksums, which invalidates the previous content of a recycled file
 * @param sizeBytes the file's size, as counted against the retention budget
 */
record Segment(long id, int fileNumber, long firstSeqno, long sizeBytes) {
    static final String FILE_PREFIX = "segment-";

    static String formatFileName(int fileNumber) {
        return FILE_PREFIX + fileNumber;
    }

    String getFileName() {
        return formatFileName(fileNumber);
    }
}
