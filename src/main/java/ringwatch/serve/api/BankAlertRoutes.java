package ringwatch.serve.api;

import java.util.Currency;
import java.util.HexFormat;
import ringwatch.base.config.Lineage;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.Times;
import ringwatch.base.model.Name;
import ringwatch.serve.Service;
import ringwatch.serve.casework.BankAlerts;

/** Tells each bank of the strong alerts on its own accounts, and of nothing that is another's. */
final class BankAlertRoutes {
    private final Service service;
    private final Currency currency;
    private final Paging alerts;

    BankAlertRoutes(Service service, Currency currency, Lineage lineage) {
        this.service = service;
        this.currency = currency;
        this.alerts = new Paging(lineage, Lineage.Fork::alerts);
    }

    void addTo(Routes routes) {
        routes.add(
                "GET",
                "/v1/account-alerts",
                Access.ANY_TOKEN,
                call -> alerts.<BankAlerts.Item>of(
                                (after, limit) -> service.casework()
                                        .alertsOfBank(call.caller().name(), after, limit),
                                this::view)
                        .handle(call));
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
