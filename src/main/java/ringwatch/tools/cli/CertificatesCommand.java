package ringwatch.tools.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import ringwatch.base.config.BadCertificate;
import ringwatch.base.config.ClusterFolder;
import ringwatch.tools.command.DirOption;
import ringwatch.tools.command.Failure;
import ringwatch.tools.command.Printing;

@Command(name = "certificates", description = "Checks and renews the nodes' certificates.")
final class CertificatesCommand extends Printing {
    @Command(
            name = "check",
            description = "Says when each node's certificate in DIR ends, or why the node would refuse it.")
    int check(@Mixin DirOption dir) {
        var folder = withTls(dir);
        int status = 0;
        for (var member : folder.members()) {
            try {
                var credentials = folder.credentials(member.id()).orElseThrow();
                credentials.reload(member);
                out().println("Node " + member.id() + ": good until "
                        + credentials.identity().end());
            } catch (BadCertificate e) {
                out().println("Node " + member.id() + ": " + e.getMessage());
                status = 1;
            }
        }
        return status;
    }

    @Command(
            name = "renew",
            description = "Gives each node a new key and certificate, and the authority ten more years.")
    void renew(@Mixin DirOption dir) throws IOException, GeneralSecurityException {
        var folder = withTls(dir);
        folder.renewCertificates();
        out().println("Copy these files to the hosts. A running node takes them within a second or two:");
        for (var member : folder.members()) {
            out().printf("  %s: %s%n", member.host(), String.join(" ", folder.certificatesOf(member.id())));
        }
        out().println("Clients' authority.pem works until it ends. Give them the new one before then.");
    }

    private static ClusterFolder withTls(DirOption dir) {
        if (dir.folder().authority().isEmpty()) {
            throw new Failure("This cluster has no TLS and stays on loopback, so it has no certificates");
        }
        return dir.folder();
    }
}
