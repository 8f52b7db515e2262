package io.blipdb.distribution;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.properties.HasName;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.blipdb");
    private static final String FILE_WRITE_PATTERN =
            "java.nio.file.Files.(write|copy|move|createFile|createDirector|createLink|newOutputStream|newBufferedWriter|newByteChannel).*"
                    + "|java.nio.channels.FileChannel.open.*|java.io.(FileOutputStream|FileWriter|RandomAccessFile).*"
                    + "|com.google.common.io.(More)?Files.(as.*Sink|write|touch).*";
    private static final String[] PROTOCOL_CORE = {
        "io.blipdb.group.order..",
        "io.blipdb.group.membership..",
        "io.blipdb.group.format..",
        "io.blipdb.group.learner..",
        "io.blipdb.group.state..",
        "io.blipdb.group.protocol.."
    };

    @Test
    void eachModuleIsUsedOnlyByTheModulesAboveIt() {
        layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .layer("tools")
                .definedBy("io.blipdb.testkit..", "io.blipdb.distribution..")
                .layer("bench")
                .definedBy("io.blipdb.bench..")
                .layer("server")
                .definedBy("io.blipdb.server..")
                .layer("mysql")
                .definedBy("io.blipdb.mysql..")
                .layer("router")
                .definedBy("io.blipdb.router..")
                .layer("binlog")
                .definedBy("io.blipdb.binlog..")
                .layer("sql")
                .definedBy("io.blipdb.sql..")
                .layer("program")
                .definedBy("io.blipdb.program..")
                .layer("replication")
                .definedBy("io.blipdb.replication..")
                .layer("group")
                .definedBy("io.blipdb.group..")
                .layer("storage")
                .definedBy("io.blipdb.storage..")
                .whereLayer("tools")
                .mayNotBeAccessedByAnyLayer()
                .whereLayer("bench")
                .mayOnlyBeAccessedByLayers("tools")
                .whereLayer("server")
                .mayOnlyBeAccessedByLayers("tools")
                .whereLayer("mysql")
                .mayOnlyBeAccessedByLayers("tools", "server")
                .whereLayer("router")
                .mayOnlyBeAccessedByLayers("tools", "server", "mysql")
                .whereLayer("binlog")
                .mayOnlyBeAccessedByLayers("tools", "server")
                .whereLayer("sql")
                .mayOnlyBeAccessedByLayers("tools", "server", "mysql", "binlog")
                .whereLayer("program")
                .mayOnlyBeAccessedByLayers("tools", "sql")
                .whereLayer("replication")
                .mayOnlyBeAccessedByLayers("tools", "server", "mysql", "binlog", "sql")
                .whereLayer("group")
                .mayOnlyBeAccessedByLayers("tools", "server", "replication")
                .whereLayer("storage")
                .mayOnlyBeAccessedByLayers("tools", "server", "replication")
                .check(CLASSES);
    }

    @Test
    void onlyStorageUsesRocksDb() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.blipdb.storage..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.rocksdb..")
                .check(CLASSES);
    }

    @Test
    void serverWritesFilesOnlyThroughDurableFiles() {
        noClasses()
                .that()
                .resideInAPackage("io.blipdb.server..")
                // The lock and the witness are void after a reboot, and the archive and the audit log sync the records
                // that they append.
                // A restore syncs the files of a download after it has verified them.
                .and()
                .haveNameNotMatching(".*[.](DataDirectoryLock|WitnessFile|FileRecordWriter|RotatingFiles|BackupFiles)")
                .should()
                .callCodeUnitWhere(target(HasName.AndFullName.Predicates.fullNameMatching(FILE_WRITE_PATTERN)))
                .because("DurableFiles writes atomically and syncs")
                .check(CLASSES);
    }

    @Test
    void periodicTasksOutlastTheirFailures() {
        noClasses()
                .that()
                // These modules lie below PeriodicTasks. Each of their tasks handles its failures.
                .haveNameNotMatching(
                        ".*[.](PeriodicTasks|GroupRuntime|ReplicaThreads|BackgroundRateLimit|RouterServer)")
                .and()
                .resideOutsideOfPackages("io.blipdb.testkit..", "io.blipdb.bench..")
                .should()
                .callCodeUnitWhere(
                        target(HasName.Predicates.nameMatching("scheduleWithFixedDelay|scheduleAtFixedRate")))
                .because("an executor cancels a task after its first exception")
                .check(CLASSES);
    }

    @Test
    void noClassUsesTheCachesOfGuava() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .resideInAPackage("com.google.common.cache..")
                .because("Caffeine is the cache library")
                .check(CLASSES);
    }

    @Test
    void protocolCoreHasNoIoClockOrThreads() {
        noClasses()
                .that()
                .resideInAnyPackage(PROTOCOL_CORE)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("java.nio.file..", "java.nio.channels..", "java.net..", "io.netty.channel..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .check(CLASSES);
    }

    @Test
    void routerCoreHasNoIoClockOrThreads() {
        noClasses()
                .that()
                .resideInAPackage("io.blipdb.router.core..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.nio.file..", "java.nio.channels..", "io.netty.channel..", "io.blipdb.router.net..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, System.class)
                .check(CLASSES);
    }

    @Test
    void packagesFormNoCycle() {
        slices().matching("io.blipdb.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void packageTreesFormNoCycle() {
        for (String module : List.of("group", "storage", "replication", "sql", "binlog", "router", "mysql", "server")) {
            slices().matching("io.blipdb." + module + ".(*)..")
                    .should()
                    .beFreeOfCycles()
                    .check(CLASSES);
        }
    }

    @Test
    void releasedRulesDoNotDependOnTheCurrentLockTable() {
        noClasses()
                .that()
                .resideInAPackage("io.blipdb.replication.upgrade")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("io.blipdb.replication.lock..", "io.blipdb.replication.transaction..")
                .check(CLASSES);
    }
}
