package io.blipdb.server.command;

import io.blipdb.server.config.CertificateRotation;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code blipdb certificate}. */
@Command(name = "certificate", description = "Replace the certificates of a generated cluster without stopping it.")
public final class CertificateCommand {
    @Command(name = "add-authority", description = "Step 1 of replacing the authority: trust a new one as well.")
    void addAuthority(@Mixin OutputDirectoryOption output) throws IOException {
        new CertificateRotation(output.directory).addAuthority();
        printInstructions(output, "ca.pem", "ca.pem");
        System.out.println("Give ca.pem to the clients that verify the server. Then run `certificate reissue`.");
    }

    @Command(
            name = "reissue",
            description = "Step 2, or by itself: give every member and router a new key and certificate.")
    void reissueCertificates(@Mixin OutputDirectoryOption output) throws IOException {
        new CertificateRotation(output.directory).reissueCertificates();
        printInstructions(output, "{node.pem,node.key}", "{router.pem,router.key}");
        System.out.println("The old keys stay valid for as long as their authority is trusted.");
    }

    @Command(
            name = "remove-old-authority",
            description = "Step 3: stop trusting the old authority and its certificates.")
    void removeOldAuthority(@Mixin OutputDirectoryOption output) throws IOException {
        new CertificateRotation(output.directory).removeOldAuthority();
        printInstructions(output, "ca.pem", "ca.pem");
        System.out.println("Give ca.pem to the clients that verify the server.");
    }

    private static void printInstructions(OutputDirectoryOption output, String memberFiles, String routerFiles) {
        System.out.printf(
                "For one member at a time: install %s/NAME/%s, restart the node, and wait for /ready.%n",
                output.directory, memberFiles);
        System.out.printf(
                "For each router, before the next step: install %s/NAME/%s and restart the router.%n",
                output.directory, routerFiles);
    }
}
