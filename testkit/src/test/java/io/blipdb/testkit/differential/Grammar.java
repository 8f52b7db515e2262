package io.blipdb.testkit.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates SQL from the rules in resource files.
 *
 * <p>A rule is {@code name:} at the start of a line, followed by alternatives that are separated by semicolons or line
 * breaks. {@code <name>} expands to a random alternative, or to the first one if the expansion is already deep.
 * {@code <name:ab>} also makes each {@code <alias>} within it one of the table aliases {@code a} and {@code b}.
 */
public final class Grammar {
    private static final Pattern RULE_LINE = Pattern.compile("(?:([a-z_]+):)?(.*)");
    private static final Pattern REFERENCE = Pattern.compile("<([a-z_]+)(?::([a-z]+))?>");
    private static final Splitter ALTERNATIVE_SPLITTER =
            Splitter.on(';').trimResults().omitEmptyStrings();
    private static final int MAX_RECURSION = 2;

    private final Map<String, List<String>> rules = new HashMap<>();
    private final List<String> activeRules = new ArrayList<>();
    private final Random random;

    public Grammar(long seed, String... resourceNames) throws IOException {
        random = new Random(new SplittableRandom(seed).nextLong());
        List<String> alternatives = new ArrayList<>();
        for (String resourceName : resourceNames) {
            for (String line : readLines(resourceName)) {
                MatchResult parts =
                        RULE_LINE.matcher(line).results().findFirst().orElseThrow();
                if (parts.group(1) != null) {
                    alternatives = rules.computeIfAbsent(parts.group(1), _ -> new ArrayList<>());
                }
                alternatives.addAll(ALTERNATIVE_SPLITTER.splitToList(parts.group(2)));
            }
        }
    }

    /** Returns the lines of a resource that are neither blank nor comments. */
    static List<String> readLines(String resourceName) throws IOException {
        return Resources.readLines(Resources.getResource("differential/" + resourceName), UTF_8).stream()
                .filter(line -> !line.isBlank() && !line.startsWith("#"))
                .toList();
    }

    public String expandTemplate(String template) {
        return expandTemplate(template, "a");
    }

    /**
     * Returns every expansion of {@code template}, whose rules must not be recursive. {@code @} repeats the preceding
     * expansion.
     */
    List<String> listExpansions(String template) {
        List<MatchResult> references = REFERENCE.matcher(template).results().toList();
        if (references.isEmpty()) {
            return List.of(template);
        }
        MatchResult last = references.getLast();
        List<String> values = requireNonNull(rules.get(last.group(1)), last.group()).stream()
                .flatMap(alternative -> listExpansions(alternative).stream())
                .toList();
        return listExpansions(template.substring(0, last.start())).stream()
                .flatMap(prefix -> values.stream()
                        .map(value ->
                                prefix + value + template.substring(last.end()).replace("@", value)))
                .toList();
    }

    private String expandTemplate(String template, String aliases) {
        return REFERENCE
                .matcher(template)
                .replaceAll(reference -> Matcher.quoteReplacement(
                        expandRule(reference.group(1), Objects.requireNonNullElse(reference.group(2), aliases))));
    }

    private String expandRule(String name, String aliases) {
        if (name.equals("alias")) {
            return String.valueOf(aliases.charAt(random.nextInt(aliases.length())));
        }
        List<String> alternatives = requireNonNull(rules.get(name), "undefined rule: " + name);
        int index = Collections.frequency(activeRules, name) >= MAX_RECURSION ? 0 : random.nextInt(alternatives.size());
        activeRules.add(name);
        String text = expandTemplate(alternatives.get(index), aliases);
        activeRules.removeLast();
        return text;
    }
}
