package ringwatch.serve.api;

import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.serve.iso.Messages;

/** Bodies of requests for benchmarks, with random ids and accounts. */
final class SampleBodies {
    private static final String PARTY = """
            <%1$s><Nm>Example Trading GmbH</Nm><PstlAdr><StrtNm>Hauptstrasse</StrtNm><BldgNb>12</BldgNb>
            <PstCd>10115</PstCd><TwnNm>Berlin</TwnNm><Ctry>DE</Ctry></PstlAdr></%1$s>
            <%1$sAgt><FinInstnId><BICFI>COBADEFFXXX</BICFI></FinInstnId></%1$sAgt>
            <%1$sAcct><Id><IBAN>%2$s</IBAN></Id></%1$sAcct>
            """;

    private final Random random = new Random();

    String json(int lines) {
        return joined(lines, this::json);
    }

    String pacs008(int transactions) {
        return Messages.document("M" + random.nextInt(), joined(transactions, this::transaction));
    }

    String accounts(int lines) {
        return joined(
                lines,
                () -> "{\"account\":\"%s\",\"customer\":\"%s\",\"bank\":\"Example Bank\",\"country\":\"DE\"}"
                        .formatted(iban(), customer()));
    }

    String identifiers(int lines) {
        return joined(lines, () -> {
            int number = random.nextInt(1_000_000_000);
            var kindAndValue = switch (number % 4) {
                case 0 -> List.of("phone", "+49 151 " + number);
                case 1 -> List.of("email", "Person" + number + "@mail.example");
                case 2 -> List.of("address", "Hauptstrasse " + number % 500 + ", 10115 Berlin");
                default -> List.of("device", UUID.randomUUID().toString());
            };
            return "{\"customer\":\"%s\",\"kind\":\"%s\",\"value\":\"%s\"}"
                    .formatted(customer(), kindAndValue.getFirst(), kindAndValue.getLast());
        });
    }

    private static String joined(int parts, Supplier<String> part) {
        return Stream.generate(part).limit(parts).collect(Collectors.joining("\n"));
    }

    private String customer() {
        return "C" + random.nextInt(200_000_000);
    }

    private String json() {
        return Caller.transfer(UUID.randomUUID().toString(), iban(), iban(), amount())
                .replace("}", ",\"time\":\"2027-01-05T10:00:00.%06dZ\"}".formatted(random.nextInt(1_000_000)));
    }

    private String transaction() {
        return """
                <CdtTrfTxInf><PmtId><InstrId>I1</InstrId><EndToEndId>E1</EndToEndId><UETR>%s</UETR></PmtId>
                <PmtTpInf><SvcLvl><Cd>SEPA</Cd></SvcLvl><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf>
                <IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt><IntrBkSttlmDt>2027-01-05</IntrBkSttlmDt><ChrgBr>SLEV</ChrgBr>
                %s%s<RmtInf><Ustrd>Invoice 2027-0001 of 5 January</Ustrd></RmtInf></CdtTrfTxInf>""".formatted(
                        UUID.randomUUID(), amount(), PARTY.formatted("Dbtr", iban()), PARTY.formatted("Cdtr", iban()));
    }

    private String iban() {
        return "DE%020d".formatted(random.nextLong(Long.MAX_VALUE));
    }

    private String amount() {
        return "%d.%02d".formatted(1 + (long) (80 * Math.exp(1.4 * random.nextGaussian())), random.nextInt(100));
    }
}
