package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** What the console shows and does while nodes stop or stall. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleFaultsIT extends ConsoleStory {
    @Test
    @Order(1)
    void withThreeNodesDownTheOverviewNamesThem() throws Exception {
        var bank = admin.as("bank", "north");
        try {
            for (int node = 2; node < 5; node++) {
                cluster.freeze(node);
            }
            browser.until("the outage", () -> ana.once().get("/v1/me").status() == 503);
            browser.reload();

            browser.sees("Node 2: not heard from", "Node 4: not heard from", "not known here");
            assertThat(ana.get("/v1/overview").body()).doesNotContain("address", "approve");
            assertThat(ana.with("made up").once().get("/v1/overview").status()).isEqualTo(503);
            assertThat(bank.once().get("/v1/overview").status()).isEqualTo(503);
        } finally {
            for (int node = 2; node < 5; node++) {
                cluster.thaw(node);
            }
        }
        Stall.awaitItsEnd(cluster);
        browser.sees("5 of 5");
    }

    @Test
    @Order(2)
    void theOverviewOfAStoppedNodeStopsSayingThatAllIsWell() throws Exception {
        browser.sees("5 of 5");
        cluster.freeze(0);
        try {
            browser.sees("Out of touch");
            assertThat(browser.text()).doesNotContain("live", "5 of 5");
            picture("outOfTouch");
        } finally {
            cluster.thaw(0);
        }
        Stall.awaitItsEnd(cluster);
        browser.sees("live", "5 of 5");
    }

    @Test
    @Order(3)
    void afterAStallTheCleanTimeoutsAreReleasedAndTheSuspectOnesStay() throws Exception {
        admin.post("/v1/flags", "{'subject':'TM','flag':'mule'}").ok();
        cluster.provoke();
        var streams = IntStream.range(0, 4).mapToObj(PaymentStream::new).toList();
        cluster.await("the streams", () -> streams.stream().allMatch(stream -> stream.sent.get() > 1));
        Stall.timeOut(
                cluster,
                streams.size(),
                transfer("good", "TA", "TB", "1"),
                transfer("bad", "TC", "TM", "1"),
                transfer("other", "TD", "TE", "1"));
        streams.forEach(PaymentStream::end);
        cluster.awaitChecks();
        cluster.calm();
        var suspect = timeouts("suspect");
        var clean = timeouts("clean");
        assertThat(suspect).anyMatch(id -> id.startsWith("bad")).noneMatch(id -> id.startsWith("good"));
        assertThat(clean).isNotEmpty().noneMatch(id -> id.startsWith("bad"));

        admin.post("/v1/flags", "{'subject':'TB','flag':'mule'}").ok();
        var toTheNewMule = clean.stream().filter(id -> id.startsWith("good")).toList();
        browser.press("Timeouts");
        browser.sees("Payee flagged since");
        browser.act("Release all clean", "too soon");
        browser.sees("Released: 1.");
        assertThat(timeouts("flagged")).isNotEmpty().isEqualTo(toTheNewMule);
        picture("timeouts");
        browser.asPhone(true);
        picture("timeoutsOnAPhone");
        assertThat(browser.scrollsSideways()).isFalse();
        browser.asPhone(false);
        admin.overwrite("/v1/flags", "{'subject':'TB','flag':'mule','remove':true}")
                .ok();
        admin.post("/v1/flags", "{'subject':'TA','flag':'mule'}").ok();
        browser.press("Refresh");
        browser.sees("Payer flagged");
        assertThat(timeouts("flagged")).isEqualTo(toTheNewMule);
        browser.press("Release all clean");
        browser.sees("There is nothing to release.");
        var page = ana.get("/v1/timeouts?late_check=clean").ok().get("seen");
        admin.overwrite("/v1/flags", "{'subject':'TA','flag':'mule','remove':true}")
                .ok();
        ana.post("/v1/timeouts/release", "{'why':'cleared since the page','seen':" + page + "}")
                .ok();
        assertThat(timeouts("clean")).isEqualTo(toTheNewMule);

        browser.press("Timeouts");
        browser.act("Release all clean", "a stall");

        browser.until("an end", () -> !browser.text().contains("This cannot be undone"));
        assertThat(timeouts("clean")).isEmpty();
        assertThat(timeouts("suspect")).isEqualTo(suspect);
        assertThat(ana.get("/v1/resolutions?limit=10000").ok().get("items"))
                .extracting(item -> item.get("id").asString())
                .containsAll(clean)
                .doesNotContainAnyElementsOf(suspect);
        browser.press("Suspect");
        browser.until(
                "the suspects",
                () -> browser.address().endsWith("suspect")
                        && browser.textOf("table").contains("bad"));
        var mule = "/v1/cases/" + caseOf(suspect.getFirst());
        ben.post(mule + "/actions", "{'action':'take'}").ok();
        browser.act("Release", "from the list");
        browser.sees("Not done: ben took the case");
        browser.press("Cancel");
        browser.sees("ben took the case", "on case mule-");
        browser.press("Mule");
        browser.sees("which was flagged as a mule");
    }

    @Test
    @Order(4)
    void theTimedOutLegsOfARingWaitForItsCaseAndAreResolvedWithIt() throws Exception {
        var legs = List.of("first", "second", "third");
        Stall.timeOut(
                cluster,
                transfer("first", "A", "B", "500"),
                transfer("second", "B", "C", "490"),
                transfer("third", "C", "A", "480"));
        var id = caseOf(legs.getLast());
        openCase(id);
        browser.press("Take case");
        browser.sees("Taken by ana", "A CITED TRANSFER THAT WAITS TOO");
        picture("ringThatTimedOut");

        browser.press("Timeouts");
        browser.press("Release all clean");
        browser.sees("There is nothing to release.", "In an open case", "Cited by ring-");
        picture("legsOfAnOpenCase");
        assertThat(timeouts("flagged")).containsAll(legs.subList(0, 2));

        browser.press(legs.getFirst());
        browser.sees("the open case " + id + " cites this transfer");
        picture("legOfAnOpenCase");
        browser.act("Release", "looks fine");
        browser.sees("Release anyway");
        browser.press("Cancel");
        browser.press(id);
        browser.act("Confirm fraud", "a ring");
        browser.sees("Closed: fraud");
        browser.act("Reject", "the closing leg");
        browser.sees("ana rejected");
        assertThat(CaseworkStory.ids(ana.get("/v1/queue?view=unresolved"))).contains(id);

        browser.act("Reject all", "the earlier legs");
        browser.sees("Rejected: 2.");
        assertThat(CaseworkStory.ids(ana.get("/v1/queue?view=unresolved"))).doesNotContain(id);
        assertThat(ana.get("/v1/cases/" + id + "/file.csv").body())
                .contains(
                        legs.stream().map(leg -> ",action,,reject," + leg + ",").toList());
    }

    /** Sends one request after another, so that a stall catches checks at every stage. */
    private static final class PaymentStream {
        private final AtomicInteger sent = new AtomicInteger();
        private final AtomicBoolean isOver = new AtomicBoolean();
        private final CompletableFuture<Void> sending;

        PaymentStream(int number) {
            sending = CompletableFuture.runAsync(
                    () -> {
                        while (!isOver.get()) {
                            var tag = number + "-" + sent.getAndIncrement();
                            var got = admin.once()
                                    .submitLines(
                                            transfer("good" + tag, "TA", "TB", "1"),
                                            transfer("bad" + tag, "TC", "TM", "1"));
                            isOver.compareAndSet(
                                    false, got.status() != 200 || got.body().contains("timeout"));
                        }
                    },
                    Thread::startVirtualThread);
        }

        void end() {
            isOver.set(true);
            sending.join();
        }
    }

    private static List<String> timeouts(String check) {
        return CaseworkStory.ids(ana.get("/v1/timeouts?limit=200&late_check=" + check));
    }
}
