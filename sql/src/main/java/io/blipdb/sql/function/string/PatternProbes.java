package io.blipdb.sql.function.string;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes all backtracking of a {@code java.util.regex} pattern observable. A matcher has no hook, and can loop or branch without
 * reading a character. An empty lookahead, the <i>probe</i>, always matches, but under transparent bounds it asks the text for its
 * length. One precedes each alternative and each repetition that may not start by reading.
 */
final class PatternProbes {
    static final String PROBE = "(?=)";

    /** What the parser skips under the flag x, even within a token. */
    private static final String SKIPPED_TEXT = "(?:\\s|\\#[^\\n\\r\\u0085\\u2028\\u2029\\x00]*+)";

    private static final String TOKEN_TEMPLATE = """
            (?<assertion> [\\^$] | \\\\b~\\{g~} | \\\\[bBAZzG] | \\\\(?<reference>[1-9](?:~\\d)*+) | \\\\k~<[^>]*+> )
            | (?<quantifier> (?:[*+?]|\\{[^}]*+}) (?:~[?+])? )
            | (?<group> \\( (?:~\\?~(?: [=!>] | <~[=!] | <[^>]*+> | (?<flags>(?:~[a-zA-Z-])*+)~[:)] ))? )
            | \\[\\^?]? | \\\\[pPNx]~\\{[^}]*+} | \\\\[cpP]~. | \\\\0(?:~[0-7]){1,3}+
            | \\\\x(?:~\\p{XDigit}){2} | (?:\\\\u(?:~\\p{XDigit}){4})++ | \\\\?.
            """;

    private static final Pattern TOKEN = compileTokenPattern("");
    private static final Pattern COMMENTED_TOKEN = compileTokenPattern(SKIPPED_TEXT + "*+");
    private static final Pattern CLASS_TOKEN = Pattern.compile("\\[\\^?]?|\\\\c?.|.", Pattern.DOTALL);
    private static final Pattern COMMENTS = Pattern.compile(SKIPPED_TEXT + "++");
    private static final Pattern QUOTATION = Pattern.compile("\\\\Q(.*?)(?:\\\\E|\\z)|\\\\.", Pattern.DOTALL);

    private enum Atom {
        /** The start of an alternative, or the end of a quantifier or of flags. */
        NONE,
        ASSERTION,
        GROUP,
        CHARACTER
    }

    private final String pattern;
    private final StringBuilder result = new StringBuilder();

    /** Whether each open group has the flag x; the first element is that of the innermost. */
    private final Deque<Boolean> skipsCommentsByGroup = new ArrayDeque<>();

    private int position;
    private int groupCount;
    private Atom lastAtom = Atom.NONE;
    private int lastAtomStart;

    /** The start of the current alternative in {@link #result} while that may yet need a probe, or else -1. */
    private int alternativeStart = -1;

    private PatternProbes(String pattern) {
        this.pattern = pattern;
        skipsCommentsByGroup.push(false);
    }

    /** Returns a pattern with the same matches and groups as the valid {@code pattern}. */
    static String insertProbes(String pattern) {
        PatternProbes probes = new PatternProbes(QUOTATION.matcher(pattern).replaceAll(PatternProbes::escapeQuotation));
        while (probes.skipComments()) {
            probes.appendToken();
        }
        probes.endAlternative();
        return probes.result.toString();
    }

    /** The parser resolves quotations before anything else, even in comments. */
    private static String escapeQuotation(MatchResult escape) {
        if (escape.group(1) == null) {
            return Matcher.quoteReplacement(escape.group());
        }
        StringBuilder escaped = new StringBuilder();
        escape.group(1)
                .codePoints()
                .forEach(codePoint -> escaped.append("\\\\x{" + Integer.toHexString(codePoint) + "}"));
        return escaped.toString();
    }

    private static Pattern compileTokenPattern(String skippedText) {
        return Pattern.compile(TOKEN_TEMPLATE.replace("~", skippedText), Pattern.COMMENTS | Pattern.DOTALL);
    }

    /** Returns whether a token follows. */
    private boolean skipComments() {
        if (skipsCommentsByGroup.getFirst()) {
            Matcher comments = COMMENTS.matcher(pattern).region(position, pattern.length());
            if (comments.lookingAt()) {
                // The space keeps its neighbors from forming another token.
                result.append(' ');
                position = comments.end();
            }
        }
        return position < pattern.length();
    }

    private Matcher readToken(Pattern syntax) {
        Matcher token = syntax.matcher(pattern).region(position, pattern.length());
        checkState(token.lookingAt());
        position = token.end();
        return token;
    }

    private void appendToken() {
        Matcher token = readToken(skipsCommentsByGroup.getFirst() ? COMMENTED_TOKEN : TOKEN);
        String text = token.group();
        if (token.group("quantifier") != null) {
            appendQuantifier(text);
        } else if (token.group("group") != null) {
            appendGroupStart(text, token.group("flags"));
        } else if (text.equals("|")) {
            endAlternative();
            startAlternative(text);
        } else if (text.equals(")")) {
            endAlternative();
            if (skipsCommentsByGroup.size() > 1) {
                skipsCommentsByGroup.pop();
            }
            appendAtom(text, Atom.GROUP);
        } else if (token.group("assertion") != null) {
            endAlternative();
            appendAtom(text, endsInLiteralDigit(token.group("reference")) ? Atom.CHARACTER : Atom.ASSERTION);
        } else {
            if (lastAtom == Atom.CHARACTER) {
                alternativeStart = -1;
            }
            appendAtom(text, Atom.CHARACTER);
            appendRestOfClass(text.startsWith("[") ? 1 : 0);
        }
    }

    /** A back reference takes further digits only while they name a group that has started. */
    private boolean endsInLiteralDigit(@Nullable String reference) {
        String digits = reference == null ? "" : COMMENTS.matcher(reference).replaceAll("");
        return digits.length() > 1 && Double.parseDouble(digits) > groupCount;
    }

    private void appendRestOfClass(int initialDepth) {
        for (int depth = initialDepth; depth > 0 && skipComments(); ) {
            String text = readToken(CLASS_TOKEN).group();
            depth += text.startsWith("[") ? 1 : text.equals("]") ? -1 : 0;
            result.append(text);
        }
    }

    private void appendQuantifier(String text) {
        if (lastAtom == Atom.ASSERTION) {
            result.insert(lastAtomStart, "(?:" + PROBE).append(')');
        } else if (lastAtom == Atom.NONE) {
            // A second count repeats the empty string.
            result.append(text.startsWith("{") ? "(?:" + PROBE + ")" : "");
        } else if (text.startsWith("+")) {
            alternativeStart = -1;
        }
        lastAtom = Atom.NONE;
        endAlternative();
        result.append(text);
    }

    private void appendGroupStart(String text, @Nullable String flags) {
        endAlternative();
        groupCount += text.equals("(") || (text.endsWith(">") && text.contains("<")) ? 1 : 0;
        boolean skipsComments = skipsCommentsByGroup.getFirst();
        String letters = flags == null ? "" : COMMENTS.matcher(flags).replaceAll("");
        int flagIndex = letters.lastIndexOf('x');
        if (flagIndex >= 0) {
            skipsComments = letters.lastIndexOf('-', flagIndex) < 0;
        }
        if (text.endsWith(")")) {
            skipsCommentsByGroup.pop();
            appendAtom(text, Atom.NONE);
        } else {
            startAlternative(text);
        }
        skipsCommentsByGroup.push(skipsComments);
    }

    private void startAlternative(String delimiter) {
        appendAtom(delimiter, Atom.NONE);
        alternativeStart = result.length();
    }

    /** Inserts the probe of the current alternative, unless that starts with a required character. */
    private void endAlternative() {
        if (alternativeStart >= 0 && lastAtom != Atom.CHARACTER) {
            result.insert(alternativeStart, PROBE);
        }
        alternativeStart = -1;
    }

    private void appendAtom(String text, Atom atom) {
        lastAtom = atom;
        lastAtomStart = result.length();
        result.append(text);
    }
}
