package io.blipdb.distribution;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks the relative links of Markdown files. */
final class MarkdownLinks {
    private static final Pattern CODE = Pattern.compile("(?s)```.*?```|`[^`\n]*`");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)#]*)(?:#([^)]*))?\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

    private MarkdownLinks() {}

    /** Returns each link in the files below {@code directory} whose target file or heading does not exist. */
    static List<String> findDeadLinks(Path directory) throws IOException {
        List<String> deadLinks = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path page :
                    paths.filter(path -> path.toString().endsWith(".md")).toList()) {
                Matcher link = RELATIVE_LINK.matcher(
                        CODE.matcher(Files.readString(page)).replaceAll(""));
                while (link.find()) {
                    Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                    String anchor = link.group(2);
                    if (!Files.exists(target)
                            || (anchor != null && !listAnchors(target).contains(anchor))) {
                        deadLinks.add(directory.relativize(page) + ": " + link.group());
                    }
                }
            }
        }
        return deadLinks;
    }

    /** Derives the anchors from the headings as GitHub does. */
    private static List<String> listAnchors(Path page) throws IOException {
        return HEADING.matcher(Files.readString(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }
}
