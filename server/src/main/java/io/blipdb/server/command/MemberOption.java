package io.blipdb.server.command;

import io.blipdb.server.config.MemberSpecification;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a new member. */
final class MemberOption {
    @Option(
            names = "--member",
            required = true,
            paramLabel = MemberSpecification.SYNTAX,
            description = MemberSpecification.DESCRIPTION)
    String specification = "";

    @Option(names = "--replace", paramLabel = "NAME", description = "The member that the new one replaces.")
    @Nullable
    String replacedName;
}
