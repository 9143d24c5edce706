package ringwatch.tools.generate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Currency;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.base.input.Amounts;
import ringwatch.base.input.Times;
import ringwatch.base.model.Event;
import ringwatch.base.model.Flag;
import ringwatch.base.model.Transfer;

/** Generated rows as text. They hold no comma, quote or backslash, so this is not for any other data. */
public final class Rows {
    static final String PLANT_HEADER = "kind,shape,transfers,judged,must_give,must_not_give";

    private Rows() {}

    public static byte[] json(Transfer transfer, Currency currency) {
        return ("{\"id\":\"" + transfer.id() + "\",\"payer\":\"" + transfer.payer() + "\",\"payee\":\""
                        + transfer.payee() + "\",\"amount\":\"" + Amounts.format(transfer.amountMinor(), currency)
                        + "\",\"time\":\"" + Times.format(transfer.timeMicros()) + "\"}")
                .getBytes(UTF_8);
    }

    static String header(Part part) {
        return switch (part) {
            case HIGH_RISK -> "country";
            case ACCOUNTS -> "account,customer,bank,country";
            case IDENTIFIERS -> "customer,kind,value";
            case FLAGS -> "subject,flag";
            case HISTORY -> "id,payer,payee,amount,time";
        };
    }

    static String csv(Event event, Currency currency) {
        return switch (event) {
            case Event.HighRisk row -> row.country();
            case Event.Account row -> row.account() + "," + row.customer() + "," + row.bank() + "," + row.country();
            case Event.Identifier row ->
                row.customer() + "," + row.identifier().toString().replace(':', ',');
            case Event.Flagged row -> row.subject() + (row.flag() == Flag.MULE ? ",mule" : ",exempt");
            case Event.Payment payment -> {
                var transfer = payment.transfer();
                yield transfer.id() + "," + transfer.payer() + "," + transfer.payee() + ","
                        + Amounts.format(transfer.amountMinor(), currency) + "," + Times.format(transfer.timeMicros());
            }
            case Event.Numbered _, Event.Setting _, Event.Access _, Event.Handling _, Event.Upkeep _ ->
                throw new IllegalArgumentException("No data set holds " + event);
        };
    }

    /** The demands are those of a file that is submitted in order. */
    static String csv(Plant plant, Meridian meridian) {
        var demands = plant.demands();
        var reason = plant.kind().reason().label();
        return String.join(
                ",",
                plant.kind().name().toLowerCase(Locale.ROOT),
                plant.shape(),
                ids(plant.liveIndexes().stream(), meridian),
                ids(demands.stream().map(Plant.Demand::liveIndex), meridian),
                demands.isEmpty() ? "," : demands.getFirst().holds() ? reason + "," : "," + reason);
    }

    private static String ids(Stream<Long> liveIndexes, Meridian meridian) {
        return liveIndexes.map(index -> meridian.live(index).id().toString()).collect(Collectors.joining(" "));
    }
}
