package ringwatch.serve.casework;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import ringwatch.base.model.Iban;
import ringwatch.base.model.Name;
import ringwatch.base.model.Policy;
import ringwatch.base.wire.WireId;
import ringwatch.cluster.reads.Answers;
import ringwatch.cluster.reads.Question;
import ringwatch.cluster.reads.Reads;
import ringwatch.store.Countries;

/** Finds which of a payee's countries was high-risk when a transfer was checked. Its alert does not say. */
final class TrailCountries {
    @WireId(712)
    record CountryOf(Name account, long position) implements Question.Query<Country> {}

    record Country(@Nullable String code) {}

    @WireId(713)
    record HighRiskAt(long position) implements Question.Query<Policy> {}

    private TrailCountries() {}

    static void serve(Archive archive, Answers answers) {
        answers.serve(CountryOf.class, Country.class, (_, ask) -> {
            var row = archive.reference.row(ask.account, ask.position);
            return new Country(row == null ? null : row.country());
        });
        answers.serve(HighRiskAt.class, Policy.class, (_, ask) -> {
            var policy = Policy.DEFAULT;
            for (var change : Countries.changesThrough(archive.facts, ask.position)) {
                policy = policy.after(change);
            }
            return policy;
        });
    }

    /** Gives the high-risk countries of each transfer, in their order. */
    static void read(Archive archive, Reads reads, List<TransferFile> files, Consumer<List<List<String>>> then) {
        reads.<TransferFile, Country>askAll(
                files,
                file -> archive.keys.shard(file.transfer().payee()),
                file -> new CountryOf(file.transfer().payee(), file.stored().position()),
                rows -> reads.<TransferFile, Policy>askAll(
                        files,
                        _ -> Countries.SHARD,
                        file -> new HighRiskAt(file.stored().position()),
                        policies -> then.accept(IntStream.range(0, files.size())
                                .mapToObj(i -> highRisk(files.get(i), rows.get(i), policies.get(i)))
                                .toList())));
    }

    private static List<String> highRisk(TransferFile file, Country ofAccount, Policy policy) {
        var transfer = file.transfer();
        return Stream.of(transfer.payeeCountry(), Iban.country(transfer.payee()).orElse(null), ofAccount.code)
                .filter(Objects::nonNull)
                .filter(policy.highRiskCountries()::contains)
                .distinct()
                .toList();
    }
}
