package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.LocalProvider.claims;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import ringwatch.serve.shelf.Vault;
import ringwatch.tools.cli.KeptKeys;

/** People sign in through a provider, in a real browser on real nodes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SignInIT extends ConsoleStory {
    @AutoClose
    private static LocalProvider provider;

    @BeforeAll
    static void setTheProvider(@TempDir Path scratch) throws Exception {
        provider = new LocalProvider(scratch);
        cluster.run(
                        "provider set",
                        "--issuer",
                        provider.issuer(),
                        "--client-id=hub",
                        "--client-secret-file=" + Files.writeString(scratch.resolve("secret"), "hunter2"),
                        "--analysts=fraud",
                        "--admins=ops")
                .succeeded();
    }

    @Test
    @Order(1)
    void aLargeReleaseNeedsAnotherPersonAndNotJustAnotherName() throws Exception {
        admin.as("admin", "ada");
        admin.post("/v1/rules", "{'second_approval_from':1000}").ok();
        var id = muleCase("M", "big", "5000");
        openCase(id);

        signInAs("s1", "cy", "fraud");
        browser.sees("Case " + id, "cy");
        assertThat(browser.address()).doesNotContain("code=");
        browser.enter("[type=search]", "big");
        browser.sees("Follow the money");
        browser.act("Release", "the customer confirmed it");
        browser.sees("it waits for a second approval");

        signInAs("s1", "renamed", "fraud");
        browser.press("Approvals");
        browser.sees("Needs a colleague");
        var request = "/v1/approvals/"
                + ana.get("/v1/approvals").ok().at("/items/0/id").asString();
        ana.post(request, "{'approve':true}").isProblem(409, "may be one person's");

        signInAs("s2", "di", "ops");
        browser.press("Approve");
        browser.sees("It counts at once");
        browser.press("Approve");
        browser.sees("Nothing waits for an approval");
        browser.press("Changes");
        browser.sees("cy, approved by di", "Begin session", "End session", "Set provider");
        assertThat(browser.text()).doesNotContain("renamed");
        assertThat(cluster.run("token list").out())
                .contains("di  (signed in until")
                .doesNotContain(" cy");
    }

    @Test
    @Order(2)
    void theConsoleSaysWhyNobodyWasSignedIn() throws IOException {
        signInAs("s3", MARKUP, "canteen");
        browser.sees(MARKUP + " is in none of the groups", "Use single sign-on");
        picture("signIn");

        browser.open(admin.node() + "/?code=c&state=of-another-browser");
        browser.sees("This sign-in was not begun in this tab");
    }

    @Test
    @Order(3)
    void theCommandPrintsATokenForTheApi() throws Exception {
        var command = cluster.spawnAlone("sign-in", "--url", admin.node(), "--port=0");
        cluster.await("the address", () -> addressIn(command.err()).isPresent());

        browser.open(addressIn(command.err()).orElseThrow());
        fillIn("s1", "cy", "fraud");

        browser.sees("Go back to your terminal");
        var cy = admin.with(command.finish().succeeded().out().strip());
        assertThat(cy.get("/v1/me").body()).contains("\"cy\"", "analyst");
        cy.get("/v1/provider").isProblem(403, "analyst");
        cy.delete("/v1/session").ok();
        assertThat(at(3).with(cy.token()).get("/v1/me").status()).isEqualTo(401);
        ana.delete("/v1/session").isProblem(409, "no session");
    }

    @Test
    @Order(3)
    void aBackupHasTheProviderButNotItsSecret(@TempDir Path scratch) throws Exception {
        var backup = scratch.resolve("backup");
        cluster.run("backup", backup).succeeded();

        var vault = Vault.of(KeptKeys.of(backup));
        var bytes = new StringBuilder();
        try (var files = Files.walk(backup)) {
            for (var file : files.filter(Files::isRegularFile).toList()) {
                var name = file.getFileName().toString();
                var plain = vault.unlock(Files.readAllBytes(file), name, name).orElseThrow();
                bytes.append(new String(plain, ISO_8859_1));
            }
        }
        // The last character of a stored text is marked, and so matches nothing.
        assertThat(List.of("http://localhost", "hunter"))
                .map(text -> bytes.indexOf(text) >= 0)
                .containsExactly(true, false);
    }

    @Test
    @Order(4)
    void aSignInOutlivesTheNodeThatBeganItAndASessionOutlivesTheProvider() throws Exception {
        int doomed = Math.max(1, cluster.leader());
        var answered = LocalProvider.beginAt(at(doomed), "s1", claims("cy", "fraud"));

        cluster.kill(doomed);
        cluster.await("a leader", () -> admin.get("/v1/rules").status() == 200);
        var session = answered.finishAt(admin).ok();
        provider.close();

        assertThat(answered.finishAt(at(doomed % 4 + 1)).ok()).isEqualTo(session);
        admin.with(answered.token()).get("/v1/cases").ok();
        browser.press("Sign out");
        browser.until(
                "the provider's absence",
                () -> admin.once()
                                .post("/v1/sign-in" + LocalProvider.REDIRECT, "")
                                .status()
                        == 503);
        browser.press("Use single sign-on");
        browser.sees("cannot be used");
        browser.enter("[type=password]", admin.token());
        browser.sees("Changes");
    }

    private static Caller at(int node) {
        return Caller.adminAt(cluster, node).with("");
    }

    private static void signInAs(String subject, String name, String group) {
        browser.press("Sign out");
        browser.press("Use single sign-on");
        fillIn(subject, name, group);
    }

    private static void fillIn(String subject, String name, String group) {
        browser.until("the provider's page", () -> browser.address().startsWith(provider.issuer()));
        browser.fill("[name=claims]", claims(name, group));
        browser.enter("[name=username]", subject);
        browser.until("the way back", () -> !browser.address().startsWith(provider.issuer()));
    }

    private static Optional<String> addressIn(Path output) {
        try {
            return Files.readAllLines(output).stream()
                    .filter(line -> line.startsWith("http"))
                    .findFirst();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
