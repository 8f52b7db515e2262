package io.blipdb.testkit.interleaving;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Collections2;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The programs of two or three clients, with a hole ({@code ?}) wherever any statement form may stand. A program
 * consists of steps, separated by {@code |}. Another client can run between two steps, and wherever a statement blocks.
 */
enum Scenario {
    /** The marker orders the second transaction first, so any dependency of the first that is missed is a cycle. */
    ANTI_DEPENDENCY("BEGIN; ? | WRITE_MARKER | COMMIT", "BEGIN; READ_MARKER; ? | COMMIT"),
    SAVEPOINT("BEGIN; SAVEPOINT s; ? | ROLLBACK TO s; WRITE_MARKER | COMMIT", "BEGIN; READ_MARKER; ? | COMMIT"),
    /** Locking the marker moves the snapshot past the second transaction, unless the first one's answers forbid it. */
    SNAPSHOT_ADVANCE("BEGIN; SAVEPOINT s; ? | LOCK_MARKER | ROLLBACK TO s; COMMIT", "BEGIN; ?; WRITE_MARKER; COMMIT"),
    AUTOCOMMIT("? | READ_MARKER", "BEGIN; ?; WRITE_MARKER | COMMIT"),
    AUTOCOMMIT_PAIR("?", "?"),
    TWO_STATEMENTS("BEGIN; ? | ? | COMMIT", "BEGIN; ? | ? | COMMIT"),
    PARTIAL_ROLLBACK("BEGIN; ?; SAVEPOINT s; ? | ROLLBACK TO s; ? | COMMIT", "BEGIN; ? | COMMIT"),
    THREE_TRANSACTIONS("BEGIN; ? | ?; COMMIT", "BEGIN; ? | ?; COMMIT", "BEGIN; ?; ?; COMMIT"),
    ROLLED_BACK_THIRD("BEGIN; ? | ?; COMMIT", "BEGIN; ? | ROLLBACK", "?"),
    /** The second program takes the quorum from the node of the first, and gives it back. */
    QUORUM_LOSS("BEGIN; WRITE_MARKER | ? | COMMIT", Execution.EVICT + " | " + Execution.REJOIN);

    private static final Pattern HOLE = Pattern.compile("\\?");

    private final ImmutableList<String> templates;

    Scenario(String... templates) {
        this.templates = ImmutableList.copyOf(templates);
    }

    /** Returns every way to fill the holes with {@code forms}, or a sample if there are more than {@code maxCount}. */
    List<List<String>> chooseForms(List<String> forms, int maxCount, long seed) {
        int holeCount = CharMatcher.is('?').countIn(String.join("", templates));
        if (Math.pow(forms.size(), holeCount) <= maxCount) {
            return Lists.cartesianProduct(Collections.nCopies(holeCount, forms));
        }
        var random = new SplittableRandom(seed);
        return Stream.generate(() -> random.ints(holeCount, 0, forms.size())
                        .mapToObj(forms::get)
                        .toList())
                .limit(maxCount)
                .toList();
    }

    List<Program> createPrograms(List<String> chosenForms) {
        Iterator<String> forms = chosenForms.iterator();
        List<Program> programs = new ArrayList<>();
        for (String template : templates) {
            String text = HOLE.matcher(template)
                    .replaceAll(_ -> Matcher.quoteReplacement(forms.next()))
                    .replace("READ_MARKER", "SELECT writer FROM marker WHERE run = :run")
                    .replace("LOCK_MARKER", "SELECT writer FROM marker WHERE run = :run FOR UPDATE")
                    .replace("WRITE_MARKER", "UPDATE marker SET writer = :me WHERE run = :run")
                    .replace(":me", Integer.toString(programs.size() + 1));
            programs.add(new Program(Splitter.on('|')
                    .splitToStream(text)
                    .map(Splitter.on(';').trimResults()::splitToList)
                    .toList()));
        }
        return programs;
    }

    /** Returns every order of the steps, as the index of the client that takes each. */
    List<List<Integer>> listSchedules() {
        List<Integer> clientIndexes = new ArrayList<>();
        for (int index = 0; index < templates.size(); index++) {
            clientIndexes.addAll(Collections.nCopies(CharMatcher.is('|').countIn(templates.get(index)) + 1, index));
        }
        return List.copyOf(Collections2.orderedPermutations(clientIndexes));
    }

    /** The statements of one client, by step. */
    record Program(List<List<String>> steps) {}
}
