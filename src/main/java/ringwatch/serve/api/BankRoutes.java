package ringwatch.serve.api;

import java.util.Currency;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import ringwatch.base.config.Lineage;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.Times;
import ringwatch.base.model.Name;
import ringwatch.serve.Service;
import ringwatch.serve.casework.BankAlerts;

/** Tells each bank of its payments that wait and of the strong alerts on its own accounts, and of nothing that is another's. */
final class BankRoutes {
    /** Beyond what {@link Paging} reserves for an item. */
    private static final int BYTES_PER_TRANSFER = 384;

    private final Service service;
    private final Currency currency;
    private final Paging alerts;
    private final Paging stops;

    BankRoutes(Service service, Currency currency, Lineage lineage) {
        this.service = service;
        this.currency = currency;
        this.alerts = new Paging(lineage, Lineage.Fork::alerts);
        // What was resolved after a backup waits again in its restore, so no earlier cursor is good there.
        this.stops = new Paging(lineage, _ -> 0);
    }

    void addTo(Routes routes) {
        routes.add("GET", "/v1/waiting", Access.ANY_TOKEN, NamedBanks.filtered(service, this::waiting));
        routes.add(
                "GET",
                "/v1/account-alerts",
                Access.ANY_TOKEN,
                call -> alerts.<BankAlerts.Item>of(
                                (after, limit) -> service.casework()
                                        .byBank()
                                        .alerts(call.caller().name(), after, limit),
                                this::view)
                        .handle(call));
    }

    private CompletionStage<Reply> waiting(Call call) {
        int limit = Paging.limit(call);
        call.reserve((long) limit * BYTES_PER_TRANSFER);
        var bank = call.bank();
        return stops.read(
                call,
                Paging.cursor(call),
                limit,
                (after, most) -> service.casework()
                        .byBank()
                        .waiting(bank, Math.max(0, after), most, call.isAwaitedWithin(Call.LONGEST_READ_NANOS)),
                page -> {
                    var mayResolve = BanksResolve.in(service.rules());
                    return page.reply(stored -> json -> {
                        var row = Objects.requireNonNull(stored.row());
                        json.writeStringProperty(
                                "id",
                                row.id().toString().substring(call.idPrefix().length()));
                        Views.transfer(stored, currency).write(json);
                        new CaseViews(service, currency).deadline(row).write(json);
                        json.writeBooleanProperty("left_to_bank", mayResolve.contains(row.decision()));
                    });
                });
    }

    private Json.Members view(BankAlerts.Item item) {
        return json -> {
            json.writeStringProperty("id", HexFormat.of().toHexDigits(item.id()));
            json.writeStringProperty("kind", item.kind().label());
            Json.strings(json, "accounts", item.accounts(), Name::toString);
            Json.objects(json, "legs", item.legs(), leg -> _ -> {
                json.writeStringProperty("account", leg.account().toString());
                json.writeStringProperty("direction", Choices.label(leg.direction()));
                json.writeStringProperty("amount", Amounts.format(leg.amountMinor(), currency));
                json.writeStringProperty("time", Times.format(leg.timeMicros()));
            });
        };
    }
}
