package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OpeningAtOnceIT extends CaseworkStory {
    @Test
    void twoWhoOpenTheSameAlertsCaseAtOnceBothGetIt() throws InterruptedException {
        admin.post("/v1/rules", "{'strong_min_amount':'1000'}").ok();
        for (int ring = 0; ring < 10; ring++) {
            admin.submit(timed("a" + ring, "A" + ring, "B" + ring, "10", "10:00"))
                    .ok();
            admin.submit(timed("b" + ring, "B" + ring, "C" + ring, "10", "10:01"))
                    .ok();
            admin.submit(timed("c" + ring, "C" + ring, "A" + ring, "10", "10:02"))
                    .ok();
            var path = "/v1/transfers/c" + ring;
            cluster.await(
                    "the alert",
                    () -> ana.get(path + "/alerts").json().at("/items/0").isObject());

            var hers = CompletableFuture.supplyAsync(() -> open(ana, path), Thread::startVirtualThread);

            assertThat(open(ben, path)).startsWith("weak-").isEqualTo(hers.join());
        }
    }

    private static String open(Caller analyst, String path) {
        return analyst.post(path + "/case", "{'kind':'ring','why':'odd'}")
                .ok()
                .get("case")
                .asString();
    }
}
