package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;
import static ringwatch.serve.api.Caller.transfer;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Name;
import ringwatch.base.model.NameHolder;
import ringwatch.base.model.Numbering;
import ringwatch.base.model.Transfer;
import ringwatch.pipeline.sink.StoredTransfer;
import ringwatch.serve.query.Read;
import ringwatch.store.AccountView;

class FormerNamesTest {
    private static final String NUMBER = "SB4709748453205";
    private static final String AT_ONE_BANK = "AAAAINBB:" + NUMBER;
    private static final String AT_ANOTHER = "BBBBINBB:" + NUMBER;

    private final Set<String> known = ConcurrentHashMap.newKeySet();
    private volatile boolean isCutOff;
    private volatile List<Flag> flags = List.of();
    private volatile List<Numbering.Qualifier> named =
            List.of(new Numbering.Qualifier(Numbering.Kind.BANK, "AAAAINBB"));
    private final Map<Name, Transfer> firsts = new ConcurrentHashMap<>();
    private final FakeService node = new FakeService() {
        @Override
        public CompletableFuture<Read<StoredTransfer>> transfer(Name id) {
            return CompletableFuture.completedFuture(Read.of(Optional.ofNullable(firsts.get(id))
                    .map(first -> new StoredTransfer(1, new Event.Live(first), null))));
        }

        @Override
        public CompletableFuture<Read<NameHolder>> numbering(Name account) {
            return CompletableFuture.completedFuture(
                    new Read.Found<>(new NameHolder(List.of(new Numbering(account, named)))));
        }

        @Override
        public CompletableFuture<Read<AccountView>> account(Name account) {
            var view = Optional.of(new AccountView(account, null, flags, List.of()));
            return CompletableFuture.completedFuture(
                    isCutOff
                            ? new Read.Unavailable<>("cut off")
                            : Read.of(view.filter(_ -> known.contains(account.toString()))));
        }
    };

    @AutoClose
    private final Served restored = Served.restored(node);

    @Test
    void anAccountThatWasStoredWithoutItsBankKeepsThatNameOnceItsBankIsNamed() {
        known.add(NUMBER);

        assertThat(payeeOfTransferTo(restored, AT_ONE_BANK)).isEqualTo(NUMBER);
        restored.admin
                .post("/v1/flags", "{\"subject\":\"" + AT_ONE_BANK + "\",\"flag\":\"mule\"}")
                .ok();
        assertThat(node.saved).last().isEqualTo(new Event.Flagged(Name.of(NUMBER), Flag.MULE, false));
        assertThat(restored.admin
                        .get("/v1/accounts/" + AT_ONE_BANK)
                        .ok()
                        .path("account")
                        .asString())
                .isEqualTo(NUMBER);
    }

    @Test
    void anyOtherKeepsItsBank() {
        named = List.of();
        assertThat(payeeOfTransferTo(restored, AT_ONE_BANK)).isEqualTo(AT_ONE_BANK);

        known.addAll(List.of(AT_ONE_BANK, NUMBER));
        assertThat(payeeOfTransferTo(restored, AT_ONE_BANK)).isEqualTo(AT_ONE_BANK);
        try (var fresh = new Served(node, Optional.empty(), Limits.DEFAULT)) {
            assertThat(payeeOfTransferTo(fresh, AT_ANOTHER)).isEqualTo(AT_ANOTHER);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {NUMBER, AT_ONE_BANK})
    void aResendHasTheNameOfItsFirstThoughTheAccountIsForgotten(String stored) {
        named = stored.equals(NUMBER) ? named : List.of();
        known.addAll(List.of(stored, NUMBER));
        assertThat(payeeOfTransferTo(restored, AT_ONE_BANK)).isEqualTo(stored);
        firsts.put(node.transfers().getLast().id(), node.transfers().getLast());
        known.remove(stored);
        named = List.of();

        assertThat(payeeOfTransferTo(restored, AT_ONE_BANK)).isEqualTo(stored);
    }

    @Test
    void anotherTransferWithItsIdDecidesNoNameSinceItMayBeForgottenBeforeTheSave() {
        known.add(NUMBER);
        payeeOfTransferTo(restored, "SHOP");
        firsts.put(node.transfers().getLast().id(), node.transfers().getLast());

        assertThat(payeeOfTransferTo(restored, AT_ONE_BANK)).isEqualTo(NUMBER);
    }

    @Test
    void nothingIsSavedWhileTheNameCannotBeLookedUp() {
        isCutOff = true;

        restored.admin.submit(transfer("T", "A", AT_ONE_BANK, "5")).isProblem(429, "cut off");

        assertThat(node.saved).isEmpty();
    }

    @Test
    void untilItsBankIsNamedNothingIsSavedForSuchANumber() {
        known.add(NUMBER);
        named = List.of();

        restored.admin.submit(transfer("T", AT_ANOTHER, "B", "5")).isProblem(400, "payer: an earlier release");
        restored.admin
                .post("/v1/flags", "{\"subject\":\"" + AT_ANOTHER + "\",\"flag\":\"exempt\"}")
                .isProblem(400, "/v1/numberings");
        assertThat(node.saved).isEmpty();
        assertThat(restored.admin
                        .submitLines(transfer("T", "A", AT_ONE_BANK, "5"), transfer("U"))
                        .statuses())
                .containsExactly(400, 200);
    }

    @Test
    void aPaymentToWhatMayBeAMuleIsSavedAsOneToIt() {
        known.add(NUMBER);
        named = List.of();
        flags = List.of(Flag.MULE);

        assertThat(payeeOfTransferTo(restored, AT_ANOTHER)).isEqualTo(NUMBER);
    }

    @Test
    void anotherBanksAccountIsNotTheOneThatWasStoredWithoutItsBank() {
        known.add(NUMBER);

        assertThat(payeeOfTransferTo(restored, AT_ONE_BANK)).isNotEqualTo(payeeOfTransferTo(restored, AT_ANOTHER));
    }

    private String payeeOfTransferTo(Served served, String payee) {
        served.admin.submit(transfer("T", "A", payee, "5")).ok();
        return node.transfers().getLast().payee().toString();
    }
}
