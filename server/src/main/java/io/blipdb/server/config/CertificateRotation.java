package io.blipdb.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import io.blipdb.group.Learner;
import io.blipdb.server.config.RouterConfigGenerator.RouterIdentity;
import io.blipdb.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bouncycastle.cert.X509CertificateHolder;

/**
 * Replaces the certificates in an output directory of {@link ConfigGenerator}. Nodes with the files of two consecutive
 * steps trust each other, so each step can be installed by a rolling restart. An interrupted step can be repeated.
 */
public final class CertificateRotation {
    private final Path directory;
    private final Path authorityFile;

    /** Holds a new authority until it issues certificates. Its name is not a valid member name. */
    private final Path nextAuthorityDirectory;

    private final List<MemberConfig> members;
    private final List<RouterIdentity> routers;

    public CertificateRotation(Path outputDirectory) throws IOException {
        directory = outputDirectory;
        authorityFile = new CredentialFiles(directory).getAuthorityFile();
        nextAuthorityDirectory = directory.resolve(".next-authority");
        members = ConfigGenerator.readMembers(directory);
        routers = RouterConfigGenerator.readRouters(directory);
    }

    /** Makes every {@code ca.pem} trust a new authority as well. It does not need the current authority's key. */
    public void addAuthority() throws IOException {
        List<X509CertificateHolder> trusted = PemFiles.readCertificates(authorityFile);
        if (!isReissuePending()) {
            checkArgument(
                    trusted.size() == 1,
                    "%s still trusts the previous authority; run remove-old-authority first",
                    authorityFile);
            DurableFiles.createPrivateDirectory(nextAuthorityDirectory);
            CertificateAuthority.create(nextAuthorityDirectory);
        }
        writeAuthorities(List.of(
                trusted.getFirst(),
                CertificateAuthority.load(nextAuthorityDirectory).getCertificate()));
    }

    /** Gives every node and router a new key, and a certificate from the newest authority. */
    public void reissueCertificates() throws IOException {
        CertificateAuthority authority =
                CertificateAuthority.load(isReissuePending() ? nextAuthorityDirectory : directory);
        writeAuthorities(PemFiles.readCertificates(authorityFile));
        for (MemberConfig member : members) {
            authority.issueCertificate(member, getMemberFiles(member));
        }
        for (Learner learner : LearnerGenerator.readLearners(directory)) {
            authority.issueCertificate(
                    learner.identity().formatSubject(), learner.host(), getMemberFiles(MemberConfig.of(learner)));
        }
        for (RouterIdentity router : routers) {
            router.issueCertificate(authority, directory);
        }
        if (isReissuePending()) {
            CertificateAuthority.moveKey(nextAuthorityDirectory, directory);
            DurableFiles.deletePath(new CredentialFiles(nextAuthorityDirectory).getAuthorityFile());
            DurableFiles.deletePath(nextAuthorityDirectory);
        }
    }

    /** Makes every {@code ca.pem} trust only the newest authority. */
    public void removeOldAuthority() throws IOException {
        checkArgument(
                !isReissuePending(), "the members' certificates still come from the old authority; run reissue first");
        writeAuthorities(List.of(PemFiles.readCertificates(authorityFile).getLast()));
    }

    /** Returns whether an authority was added, but has not issued the members' certificates yet. */
    boolean isReissuePending() {
        return CertificateAuthority.existsIn(nextAuthorityDirectory);
    }

    private void writeAuthorities(List<X509CertificateHolder> trusted) throws IOException {
        PemFiles.writeCertificates(authorityFile, trusted);
        for (String name : ConfigGenerator.listNames(directory)) {
            // The directory may have been moved to its host.
            DurableFiles.createPrivateDirectory(directory.resolve(name));
            PemFiles.writeCertificates(new CredentialFiles(directory.resolve(name)).getAuthorityFile(), trusted);
        }
    }

    private CredentialFiles getMemberFiles(MemberConfig member) {
        return new CredentialFiles(directory.resolve(member.name()));
    }
}
