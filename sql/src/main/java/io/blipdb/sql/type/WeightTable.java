package io.blipdb.sql.type;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;

/**
 * The 16-bit weights of every code point at one level of a collation, as {@code scripts/generate-collation-weights}
 * reads them from MySQL. Immutable.
 *
 * <p>Each line of a table is a run of code points, in hexadecimal: the first code point, the step by which the last
 * weight grows from one code point to the next, and the weights of the first. An ignorable code point has no weights.
 */
final class WeightTable {
    private final int[] runStarts;
    private final int[] runSteps;
    private final char[][] runWeights;
    private final char[] runsByBmpCodePoint = new char[Character.MIN_SUPPLEMENTARY_CODE_POINT];

    WeightTable(String name) {
        List<String> lines = readLines(name);
        runStarts = new int[lines.size()];
        runSteps = new int[lines.size()];
        runWeights = new char[lines.size()][];
        for (int run = 0; run < lines.size(); run++) {
            List<String> fields = Splitter.on(' ').splitToList(lines.get(run));
            runStarts[run] = Integer.parseInt(fields.get(0), 16);
            runSteps[run] = Integer.parseInt(fields.get(1), 16);
            runWeights[run] = new char[fields.size() - 2];
            for (int index = 0; index < runWeights[run].length; index++) {
                runWeights[run][index] = (char) Integer.parseInt(fields.get(index + 2), 16);
            }
        }
        int run = 0;
        for (int codePoint = 0; codePoint < runsByBmpCodePoint.length; codePoint++) {
            run += run + 1 < runStarts.length && runStarts[run + 1] == codePoint ? 1 : 0;
            runsByBmpCodePoint[codePoint] = (char) run;
        }
    }

    /** Iterates over the weights of a string. */
    final class Scanner {
        static final int END = -1;

        private final String text;
        private int textIndex;
        private int codePoint;
        private int run;
        private int remainingCount;

        private Scanner(String text, int textIndex) {
            this.text = text;
            this.textIndex = textIndex;
        }

        int nextWeight() {
            while (remainingCount == 0) {
                if (textIndex == text.length()) {
                    return END;
                }
                codePoint = text.codePointAt(textIndex);
                textIndex += Character.charCount(codePoint);
                run = findRun(codePoint);
                remainingCount = runWeights[run].length;
            }
            int weight = runWeights[run][runWeights[run].length - remainingCount];
            remainingCount--;
            return remainingCount == 0 ? weight + runSteps[run] * (codePoint - runStarts[run]) : weight;
        }
    }

    Scanner scanWeights(String text, int fromIndex) {
        return new Scanner(text, fromIndex);
    }

    private int findRun(int codePoint) {
        if (codePoint < runsByBmpCodePoint.length) {
            return runsByBmpCodePoint[codePoint];
        }
        int index = Arrays.binarySearch(runStarts, codePoint);
        return index >= 0 ? index : -index - 2;
    }

    private static List<String> readLines(String name) {
        try (InputStream input =
                new GZIPInputStream(Resources.getResource(WeightTable.class, "weights/" + name + ".txt.gz")
                        .openStream())) {
            return new String(input.readAllBytes(), US_ASCII).lines().toList();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the weight table " + name, e);
        }
    }
}
