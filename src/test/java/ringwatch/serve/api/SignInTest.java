package ringwatch.serve.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.LocalProvider.beginAt;
import static ringwatch.serve.api.LocalProvider.claims;

import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.config.FolderSecrets;
import ringwatch.base.config.SealingKey;
import ringwatch.base.model.Event;
import ringwatch.base.wire.Codec;
import ringwatch.cluster.ledger.SignIns;
import ringwatch.serve.signin.Origin;

class SignInTest {
    private static final String ANA = claims("ana", "fraud");

    private final AtomicInteger looksAtTheSetting = new AtomicInteger();

    @AutoClose
    private final Served served = new Served(
            new FakeService() {
                @Override
                public Optional<SignIns.Setting> provider() {
                    var setting = super.provider();
                    looksAtTheSetting.incrementAndGet();
                    return setting;
                }
            },
            Optional.empty(),
            Limits.DEFAULT);

    private final Caller admin = served.admin;

    @AutoClose
    private LocalProvider provider;

    @BeforeEach
    void setTheProvider(@TempDir Path scratch) throws Exception {
        provider = new LocalProvider(scratch);
        admin.post("/v1/provider", provider.settings(",'client_secret':'hunter2'"))
                .ok();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'preferred_username':'ana','groups':['fraud']}                | 200 | "name":"ana","role":"analyst"
            {'email':'a:b@hub.example','groups':['fraud','ops']}           | 200 | "name":"a-b@hub.example","role":"admin"
            {'email':'a@hub.example','email_verified':false,'groups':'ops'} | 200 | "name":"s1"
            {'preferred_username':'ana','groups':['Fraud']}                | 403 | ana is in none of the groups
            {'preferred_username':'ana'}                                   | 403 | no groups of yours in the claim groups
            {'groups':['ops'],'aud':'another client'}                      | 401 | audience
            {'groups':['ops'],'iss':'https://other.example'}               | 401 | issuer
            {'groups':['ops'],'nonce':'of another sign-in'}                | 401 | nonce
            {'groups':['ops'],'iat':4000000000}                            | 401 | issue time
            {'preferred_username':'ana','groups':['ops'],'sub':''}         | 401 | names no subject
            {'preferred_username':'ana','groups':['ops'],'sub':' '}        | 401 | names no subject
            {'preferred_username':'ana','_claim_names':{'groups':'src1'}}  | 403 | too many groups
            """)
    void theClaimsGiveNameAndRole(String claims, int status, String words) {
        var got = beginAt(admin, "s1", claims).finishAt(admin);

        assertThat(got.body()).contains(words);
        assertThat(got.status()).isEqualTo(status);
        assertThat(signIns()).hasSize(status == 200 ? 1 : 0);
    }

    @Test
    void underSecondApprovalsAnAdminWhoHasSignedInPadsNoAccount() {
        served.node.hasSecondApprovals = true;
        var ben = LocalProvider.signIn(admin, "s2", claims("ben", "ops"));

        ben.submit(Caller.transfer("padding", "P", "Q", "50")).isProblem(403, "not a sign-in");
        ben.send("PUT", "/v1/imports/" + "0".repeat(64) + "/0", new byte[0], request -> request)
                .isProblem(403, "not a sign-in");
    }

    @Test
    void groupsMayLieInAnObjectAndTheNameInAnyClaim() {
        admin.post("/v1/provider", provider.settings(",'groups_claim':'realm_access.roles','name_claim':'uid'"))
                .ok();

        var session = beginAt(admin, "s1", "{'uid':'u7','realm_access':{'roles':['ops']}}")
                .finishAt(admin);

        assertThat(session.body()).contains("u7", "admin");
        beginAt(admin, "s1", "{'realm_access':{'roles':['ops']}}")
                .finishAt(admin)
                .isProblem(403, "no claim uid");
    }

    @Test
    void aCodeOpensOneSessionAndOnlyForTheTokenThatItWasAskedWith() {
        var hers = beginAt(admin, "s1", ANA);
        var his = beginAt(admin, "s2", claims("ben", "ops"));

        new LocalProvider.Answered(hers.token(), his.code(), his.nonce())
                .finishAt(admin)
                .isProblem(401, "refused the code");
        new LocalProvider.Answered(admin.token(), hers.code(), hers.nonce())
                .finishAt(admin)
                .isProblem(401, "POST /v1/sign-in");
        assertThat(hers.finishAt(admin).ok()).isEqualTo(hers.finishAt(admin).ok());
        assertThat(signIns()).hasSize(1);
    }

    @Test
    void aNewKeyCountsAtOnceEvenUnderTheOldOnesId() throws Exception {
        LocalProvider.signIn(admin, "s1", ANA);
        provider.close();
        provider.startWithANewKey();

        LocalProvider.signIn(admin, "s1", ANA);

        assertThat(signIns()).hasSize(2);
    }

    @Test
    void soDoesOneThatTheProviderBeginsAsItAnswersTheCode() throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            var next = front.keys;
            front.keys = new JWKSet(new RSAKeyGenerator(2048).keyID("old").generate());
            front.onCode = () -> front.keys = next;

            assertThat(front.begin().finishAt(admin).status()).isEqualTo(200);
        }
    }

    @Test
    void aKeyThatTheIssuerDoesNotPublishDoesNotCount() throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            front.keys = new JWKSet(new RSAKeyGenerator(2048).keyID("hub").generate());

            front.begin().finishAt(admin).isProblem(401, "Invalid signature");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "ringwatch,, 200",
        "ringwatch, other, 401",
        "ringwatch other,, 401",
        "ringwatch other, other, 401",
        "ringwatch other, ringwatch, 200"
    })
    void anIdTokenCountsOnlyIfItWasIssuedToThisClient(String audiences, @Nullable String party, int status)
            throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            var answered = front.begin();
            front.issue(
                    answered,
                    new JWTClaimsSet.Builder()
                            .audience(List.of(audiences.split(" ")))
                            .claim("azp", party));

            assertThat(answered.finishAt(admin).status()).isEqualTo(status);
        }
    }

    @Test
    void keysThatCannotBeFetchedLeaveTheCodeUnused() throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            var answered = front.begin();
            front.failingPath = "/keys";
            answered.finishAt(admin).isProblem(503, "/keys answers 503");

            front.failingPath = "";

            assertThat(answered.finishAt(admin).status()).isEqualTo(200);
        }
    }

    @Test
    void aFailureAfterTheCodeIsUsedNamesItsCauseAndAsksForNoResend() throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            front.failingPath = "/userinfo";

            front.begin().finishAt(admin).isProblem(401, "UserInfo cannot be read");
        }
    }

    @Test
    void aClientThatMustPostItsSecretSignsInThoughTheProviderListsBasicToo() throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            front.refusesBasic = true;

            assertThat(front.begin().finishAt(admin).status()).isEqualTo(200);
        }
    }

    @Test
    void anAlgorithmThatCannotBeCheckedIsNamed() throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            front.idToken = Base64URL.encode("{\"alg\":\"HS256\"}") + ".e30.c2ln";

            front.begin().finishAt(admin).isProblem(401, "signs with HS256");
        }
    }

    @ParameterizedTest
    @CsvSource({"Ed25519", "Ed448"})
    void anIdTokenMayBeSignedWithEdDsa(String curve) throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            var answered = front.begin();
            var claims = new JWTClaimsSet.Builder().audience("ringwatch").claim("nonce", answered.nonce());
            var sound = front.signedOn(Curve.parse(curve), claims.claim("groups", "fraud"));
            var other = front.signedOn(Curve.parse(curve), claims.claim("groups", "ops"));

            front.idToken = other.substring(0, other.lastIndexOf('.')) + sound.substring(sound.lastIndexOf('.'));
            answered.finishAt(admin).isProblem(401, "Invalid signature");
            front.idToken = sound;
            assertThat(answered.finishAt(admin).body()).contains("analyst");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'alg':'EdDSA','typ':'JWT'}          | sig | 200
            {'alg':'Ed25519'}                    | sig | 200
            {'alg':'EdDSA','typ':'at+jwt'}       | sig | 401
            {'alg':'EdDSA','crit':['x'],'x':1}   | sig | 401
            {'alg':'Ed448'}                      | sig | 401
            {'alg':'EdDSA'}                      | enc | 401
            """)
    void itsHeaderAndItsKeyAreCheckedAsAnyOthers(String header, String use, int status) throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            var answered = front.begin();
            var claims = new JWTClaimsSet.Builder().audience("ringwatch").claim("nonce", answered.nonce());
            front.idToken = front.signedOn(
                    Curve.Ed25519,
                    JWSHeader.parse(Caller.quoted(header)),
                    KeyUse.parse(use),
                    claims.claim("groups", "fraud"));

            assertThat(answered.finishAt(admin).status()).isEqualTo(status);
        }
    }

    @Test
    void aFloodOfMadeUpCodesFromHerOwnAddressKeepsNobodyOut() {
        var first = beginAt(admin, "s1", ANA);
        var again = beginAt(admin, "s1", ANA);
        var madeUp = new LocalProvider.Answered(beginAt(admin, "s2", ANA).token(), "made-up", "");
        var flood = IntStream.range(0, 100)
                .mapToObj(_ -> CompletableFuture.supplyAsync(() -> madeUp.finishAt(admin), Thread::startVirtualThread))
                .toList();
        CompletableFuture.anyOf(flood.toArray(CompletableFuture[]::new)).join();

        var got = first.finishAt(admin);

        got.ok();
        var pass = got.header("set-cookie").split(";", 2)[0];
        assertThat(Origin.of("", pass.split("=", 2)[1], served.node.secrets.sealingKey(), () -> true)
                        .hasPass())
                .isTrue();
        admin.with(again.token())
                .send(
                        "POST",
                        "/v1/session" + LocalProvider.REDIRECT + "&code=" + again.code(),
                        new byte[0],
                        request -> request.header("Cookie", pass))
                .ok();
        assertThat(flood).map(each -> each.join().status()).containsOnly(401);
    }

    @ParameterizedTest
    @CsvSource({"ringwatch, true, signed-ana", "other, true, another client", "ringwatch, false, Invalid signature"})
    void theUserInfoMayBeSigned(String audience, boolean isKeyPublished, String words) throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            var before = front.keys;
            front.userInfo = front.signed(
                    new JWTClaimsSet.Builder().audience(audience).claim("preferred_username", "signed-ana"));
            if (!isKeyPublished) {
                front.keys = before;
            }

            assertThat(front.begin().finishAt(admin).body()).contains(words);
        }
    }

    @Test
    void tooManyGroupsAreFetchedFromTheUserInfosHostAndNotFromTheOneInTheClaim() throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            var answered = front.begin();
            front.idToken = front.signed(new JWTClaimsSet.Builder()
                    .audience("ringwatch")
                    .claim("nonce", answered.nonce())
                    .claim("_claim_names", Map.of("groups", "src1"))
                    .claim(
                            "_claim_sources",
                            Map.of("src1", Map.of("endpoint", provider.issuer() + "/getMemberObjects"))));

            front.failingPath = "/v1.0/me/getMemberObjects";
            answered.finishAt(admin).isProblem(401, "sign in again, since your groups cannot be read from");
            front.failingStatus = 403;
            answered.finishAt(admin).isProblem(401, "scope User.Read");
            front.failingPath = "";
            assertThat(answered.finishAt(admin).ok().get("role").asString()).isEqualTo("admin");
        }
    }

    @Test
    void aProviderThatHangsHoldsUpNoOtherCallAndCanBeTurnedOff() throws Exception {
        var answered = beginAt(admin, "s1", ANA);
        provider.close();
        try (var _ = new ServerSocket(provider.port(), 100, InetAddress.getLoopbackAddress())) {
            looksAtTheSetting.set(0);
            var tries = Stream.generate(() ->
                            CompletableFuture.supplyAsync(() -> answered.finishAt(admin), Thread::startVirtualThread))
                    .limit(8)
                    .toList();
            Served.await(() -> looksAtTheSetting.get() == 8);

            admin.submit(Caller.transfer("T1")).ok();
            admin.with("").get("/readyz").ok();
            admin.post("/v1/provider", "{'enabled':false}").ok();

            assertThat(tries).noneMatch(CompletableFuture::isDone);
            assertThat(tries)
                    .filteredOn(each -> each.join().body().contains("has not answered in 8 s"))
                    .hasSize(8);
        }
        admin.post("/v1/sign-in" + LocalProvider.REDIRECT, "").isProblem(404, "No provider");
        admin.post("/v1/provider", "{'enabled':true}").isProblem(503, "cannot be used");
    }

    @Test
    void settingsAreCheckedAndTheSecretIsNeverShown() {
        var good = provider.settings("");

        assertThat(admin.get("/v1/provider").body())
                .contains("\"has_client_secret\":true")
                .doesNotContain("hunter2");
        admin.post("/v1/provider", good.replace("localhost", "login.example")).isProblem(400, "issuer");
        admin.post("/v1/provider", good.replace("/hub", "/hub/")).isProblem(503, "gives its issuer as");
        admin.post("/v1/provider", good.replace("'ops'", "'ops\\u0000'")).isProblem(400, "control character");
        admin.post("/v1/provider", good.replace("['ops']", "'ops'")).isProblem(400, "admin_groups");
        admin.post("/v1/provider", good.replaceAll("\\['\\w+']", "[]")).isProblem(400, "got neither");
        admin.post("/v1/provider", provider.settings(",'session':'P8D'")).isProblem(400, "session");
        admin.post("/v1/provider", provider.settings(",'authority':'none'")).isProblem(400, "authority");
        admin.post("/v1/provider", provider.settings(",'secret':'x'")).isProblem(400, "unknown field");
        assertThat(served.node.saved).hasSize(1);
    }

    @Test
    void theSecretIsSavedSealedAndReachesTheProviderPlain() throws Exception {
        try (var front = new ProviderFront(provider, admin)) {
            front.begin().finishAt(admin).ok();

            assertThat(ClientSecretBasic.parse(front.lastAuthorization)
                            .getClientSecret()
                            .getValue())
                    .isEqualTo("hunter2");
            assertThat(served.node.saved)
                    .map(event -> new String(Codec.of(Event.class).encode(event), UTF_8))
                    .anyMatch(bytes -> bytes.contains("127.0.0.1"))
                    .noneMatch(bytes -> bytes.contains("hunter"));
        }
    }

    @Test
    void aRestoredClusterAsksForTheSecretAgain() {
        served.node.secrets = new FolderSecrets("", 0, new SealingKey("of the restored cluster"));

        admin.post("/v1/sign-in" + LocalProvider.REDIRECT, "").isProblem(503, "provider set");
        admin.post("/v1/provider", "{'enabled':false}").ok();
        admin.post("/v1/provider", "{'enabled':true}").isProblem(409, "provider set");
        admin.post("/v1/provider", provider.settings(",'client_secret':'hunter2'"))
                .ok();
        beginAt(admin, "s1", ANA).finishAt(admin).ok();
    }

    @Test
    void aNodeWithNoKeySavesNoNewSecret() {
        served.node.secrets = new FolderSecrets("", 0, null);

        admin.post("/v1/provider", provider.settings(",'client_secret':'new'")).isProblem(429, "cluster.json");
    }

    private Stream<Event> signIns() {
        return served.node.saved.stream().filter(Event.SignedIn.class::isInstance);
    }
}
