package io.blipdb.distribution;

import com.google.common.base.Throwables;
import io.blipdb.server.command.BackupCommand;
import io.blipdb.server.command.CertificateCommand;
import io.blipdb.server.command.ClusterCommand;
import io.blipdb.server.command.ConfigCommand;
import io.blipdb.server.command.MemberCommand;
import io.blipdb.server.command.MigrateCommand;
import io.blipdb.server.command.NodeCommand;
import io.blipdb.server.command.RouterCommand;
import io.blipdb.server.command.StandbyCommand;
import io.blipdb.server.command.VerifyCommand;
import io.blipdb.server.config.BackupLocation;
import io.blipdb.server.config.BackupLocation.S3Prefix;
import io.blipdb.server.config.LocalPaths;
import io.blipdb.server.node.HeapSizer;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point behind {@code ./blipdb}. */
@Command(
        name = "blipdb",
        mixinStandardHelpOptions = true,
        scope = CommandLine.ScopeType.INHERIT,
        versionProvider = Main.VersionProvider.class,
        description = "A multi-master SQL cluster that speaks the MySQL protocol.",
        subcommands = {
            ClusterCommand.class,
            ConfigCommand.class,
            CertificateCommand.class,
            NodeCommand.class,
            RouterCommand.class,
            MemberCommand.class,
            StandbyCommand.class,
            BackupCommand.class,
            VerifyCommand.class,
            MigrateCommand.class,
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        HeapSizer.setTargetBytes(Runtime.getRuntime().maxMemory());
        System.exit(executeCommand(arguments));
    }

    /** Returns the exit status. */
    static int executeCommand(String... arguments) {
        CommandLine rootCommand = new CommandLine(new Main());
        // The launcher leaves the tools off the class path of nodes and routers, and loading them would delay a backup.
        if (arguments.length == 0 || !Set.of("node", "router", "backup").contains(arguments[0])) {
            ToolCommands.addSubcommands(rootCommand);
        }
        return rootCommand
                .registerConverter(Path.class, createConverter(LocalPaths::parsePath))
                .registerConverter(BackupLocation.class, createConverter(BackupLocation::parseLocation))
                .registerConverter(S3Prefix.class, createConverter(S3Prefix::parseUrl))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionExceptionHandler((failure, commandLine, _) -> reportFailure(failure, commandLine))
                .execute(arguments);
    }

    private static <T> CommandLine.ITypeConverter<T> createConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new CommandLine.TypeConversionException(e.getMessage());
            }
        };
    }

    /** Prints one line for bad input and I/O failures, and a stack trace only for a defect. */
    private static int reportFailure(Exception failure, CommandLine commandLine) {
        Throwable cause = failure instanceof CompletionException || failure instanceof UncheckedIOException
                ? Throwables.getRootCause(failure)
                : failure;
        if (cause instanceof RuntimeException && !(cause instanceof IllegalArgumentException)) {
            cause.printStackTrace(commandLine.getErr());
        }
        // The message of a FileSystemException is only the path; its class names the cause.
        commandLine.getErr().println("blipdb: " + (cause instanceof FileSystemException ? cause : cause.getMessage()));
        return 1;
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"BlipDB " + Main.class.getPackage().getImplementationVersion()};
        }
    }
}
