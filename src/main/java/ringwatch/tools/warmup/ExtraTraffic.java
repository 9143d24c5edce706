package ringwatch.tools.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import ringwatch.base.model.Invariant;
import ringwatch.client.Call;
import ringwatch.client.Reply;
import ringwatch.client.RingwatchClient;

/**
 * What the made-up workload lacks: reads, reference data, a pacs.008, and transfers with plain names and no time. Without them the
 * compiler takes those paths for dead, and throws its code away when a bank first uses one.
 */
record ExtraTraffic(RingwatchClient client) {
    /** Its UETR is looked up, and its issuer claims a name. */
    private static final String MESSAGE = """
            <FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId><CreDtTm>2027-01-05T10:00:00Z</CreDtTm></GrpHdr><CdtTrfTxInf>
            <PmtId><TxId>T</TxId><UETR>8a562c67-ca16-48ba-b074-STORY</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">1</IntrBkSttlmAmt>
            <DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
            <CdtrAgt><FinInstnId><BICFI>BNPAFRPP</BICFI></FinInstnId></CdtrAgt>
            <CdtrAcct><Id><Othr><Id>47STORY</Id><Issr>North</Issr></Othr></Id></CdtrAcct></CdtTrfTxInf></FIToFICstmrCdtTrf>""";

    /** The first scrape loads some seventy classes. */
    CompletableFuture<?> scrape() {
        return all(client.get("/metrics"), client.get("/v1/totals"));
    }

    /** Plays a little story with accounts of its own, in which each kind of alert is raised. */
    CompletableFuture<?> play(int story) {
        var ring = List.of(leg(story, "a", "b", ""), leg(story, "b", "c", ""), leg(story, "c", "a", ""));
        return all(
                        client.post("/v1/high-risk", "{\"country\":\"KP\"}"),
                        client.post("/v1/flags", "{\"subject\":\"a%d\",\"flag\":\"mule\"}".formatted(story)),
                        client.post("/v1/accounts", "{\"account\":\"b%1$d\",\"customer\":\"k%1$d\"}".formatted(story)),
                        client.post(
                                "/v1/identifiers",
                                "{\"customer\":\"k%1$d\",\"kind\":\"device\",\"value\":\"d%1$d\"}".formatted(story)),
                        client.submitLines(ring))
                .thenCompose(_ -> all(
                        client.submit(leg(story, "c", "d", ",\"payee_country\":\"KP\"")),
                        client.submit(ring.getFirst()),
                        client.call(message(story)),
                        client.transfer("ab" + story),
                        client.get("/v1/committed"),
                        client.get("/v1/status"),
                        client.page("decisions", null, 10),
                        client.page("alerts", null, 10),
                        client.page("cases", null, 10)));
    }

    private static Call message(int story) {
        var xml = MESSAGE.replace("STORY", Long.toString(123_456_000_000L + story));
        return new Call(HttpMethod.POST, "/v1/transfers", Call.XML, xml.getBytes(UTF_8), true);
    }

    private static byte[] leg(int story, String payer, String payee, String more) {
        return "{\"id\":\"%2$s%3$s%1$d\",\"payer\":\"%2$s%1$d\",\"payee\":\"%3$s%1$d\",\"amount\":\"900.00\"%4$s}"
                .formatted(story, payer, payee, more)
                .getBytes(UTF_8);
    }

    @SafeVarargs
    @SuppressWarnings("varargs") // The array is only read.
    private static CompletableFuture<?> all(CompletableFuture<Reply>... calls) {
        return CompletableFuture.allOf(Stream.of(calls)
                .map(call -> call.thenAccept(
                        reply -> Invariant.check(reply.status() / 100 == 2, "a made-up call is taken", reply.status())))
                .toArray(CompletableFuture[]::new));
    }
}
