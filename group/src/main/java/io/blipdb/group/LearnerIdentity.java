package io.blipdb.group;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the certificate of a {@link Learner} states.
 *
 * @param generation distinguishes the learners that use {@code id} one after another; a later one has a higher value
 */
public record LearnerIdentity(String name, LearnerRole role, int id, long generation) {
    private static final Pattern UNIT = Pattern.compile("OU=(replica|standby)-(\\d{2,3})-(\\d{1,18})");

    public LearnerIdentity {
        checkArgument(
                Member.isLearnerId(id) && id < Member.NODE_ID_LIMIT,
                "id of %s %s must be %s to %s, got %s",
                role,
                name,
                Member.ID_LIMIT,
                Member.NODE_ID_LIMIT - 1,
                id);
    }

    /** Returns null unless {@code subject}, whose attributes may be in either order, is that of a learner. */
    public static @Nullable LearnerIdentity parseSubject(String subject) {
        List<String> attributes =
                Splitter.on(',').splitToStream(subject).sorted().toList();
        Matcher unit = UNIT.matcher(attributes.getLast());
        if (attributes.size() != 2 || !attributes.getFirst().startsWith("CN=") || !unit.matches()) {
            return null;
        }
        return new LearnerIdentity(
                attributes.getFirst().substring("CN=".length()),
                LearnerRole.valueOf(unit.group(1).toUpperCase(Locale.ROOT)),
                Integer.parseInt(unit.group(2)),
                Long.parseLong(unit.group(3)));
    }

    public String formatSubject() {
        return "CN=%s,OU=%s-%d-%d".formatted(name, role, id, generation);
    }
}
