package ringwatch.tools.bench;

import java.util.List;
import java.util.Optional;
import ringwatch.base.model.Name;
import ringwatch.base.model.Saved;
import ringwatch.client.Call;
import ringwatch.client.RingwatchClient;
import ringwatch.tools.audit.Records;
import ringwatch.tools.generate.Meridian;
import tools.jackson.databind.JsonNode;

/** The tokens with which each transfer is sent by its payer's bank, until they are closed. With none, the admin sends all. */
public record Banks(RingwatchClient client, List<JsonNode> tokens) implements AutoCloseable {
    public static Banks none(RingwatchClient client) {
        return new Banks(client, List.of());
    }

    static Banks create(RingwatchClient client) {
        var asked = Meridian.banks().stream()
                .map(name -> client.post("/v1/tokens", "{\"role\":\"bank\",\"name\":\"" + name + "\"}"))
                .toList();
        return new Banks(
                client,
                asked.stream().map(reply -> reply.join().orThrow().json()).toList());
    }

    /** A live transfer's id as the hub knows it, if its bank sent it. */
    static Name idAtHub(Meridian meridian, long liveIndex) {
        return Name.of(Meridian.banks().get(meridian.sendingBank(liveIndex)) + ":"
                + meridian.live(liveIndex).id());
    }

    /** The transfer of a live index, whether its bank sent it or the admin. */
    static Optional<Saved> find(Records records, Meridian meridian, long liveIndex) {
        return records.transfer(idAtHub(meridian, liveIndex))
                .or(() -> records.transfer(meridian.live(liveIndex).id()));
    }

    /** The id as it was sent, whoever sent it. */
    static Name idAsSent(Name idAtHub) {
        return idAsSent(idAtHub.toString());
    }

    static Name idAsSent(String idAtHub) {
        return Name.of(idAtHub.substring(idAtHub.indexOf(':') + 1));
    }

    Call sign(Call call, Meridian meridian, long liveIndex) {
        return tokens.isEmpty()
                ? call
                : call.as(tokens.get(meridian.sendingBank(liveIndex))
                        .required("token")
                        .asString());
    }

    @Override
    public void close() {
        tokens.stream()
                .map(token -> client.call(
                        Call.delete("/v1/tokens/" + token.required("id").asString())))
                .toList()
                .forEach(revoked -> revoked.exceptionally(_ -> null).join());
    }
}
