package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import ringwatch.base.input.EventParser;
import ringwatch.base.model.Transfer;
import ringwatch.serve.casework.Duplicates;

/** Builds small pacs.008 messages. */
public final class Messages {
    static final EventParser PARSER = new EventParser(Currency.getInstance("EUR"), ZoneOffset.UTC);

    private Messages() {}

    /** As a node reads them. */
    public static List<Transfer> transfers(String xml) {
        return transfers("", xml);
    }

    public static List<Transfer> transfers(String idPrefix, String xml) {
        var all = new ArrayList<Transfer>();
        Pacs008Reader.read(
                new ByteArrayInputStream(xml.getBytes(UTF_8)), PARSER, item -> all.add(transfer(idPrefix, item)));
        return all;
    }

    static Transfer transfer(Item item) {
        return transfer("", item);
    }

    private static Transfer transfer(String idPrefix, Item item) {
        return ((Transaction) item).identify(PARSER.transfer(item, idPrefix), PARSER, idPrefix);
    }

    static FollowUp.Context context(List<String> idPrefixes, Currency currency) {
        return new FollowUp.Context(
                new IdSpaces(idPrefixes, List.of()), currency, ZoneOffset.UTC, new Duplicates(List.of()));
    }

    /** To a number at the usual agent. */
    public static String toAccount(String id, String number, String issuer) {
        return transaction(id, "5").replace("<Id>4711</Id>", "<Id>" + number + "</Id><Issr>" + issuer + "</Issr>");
    }

    public static String document(String messageId, String... transactions) {
        return """
                <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
                <GrpHdr><MsgId>%s</MsgId><CreDtTm>2027-01-05T10:00:00Z</CreDtTm><NbOfTxs>%d</NbOfTxs></GrpHdr>
                %s
                </FIToFICstmrCdtTrf></Document>""".formatted(messageId, transactions.length, String.join("\n", transactions));
    }

    /** An empty {@code id} leaves the transaction without one of its own. */
    public static String transaction(String id, String amount) {
        return """
                <CdtTrfTxInf>
                <PmtId><EndToEndId>NOTPROVIDED</EndToEndId><TxId>%s</TxId></PmtId>
                <IntrBkSttlmAmt Ccy="EUR">%s</IntrBkSttlmAmt>
                <DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
                <CdtrAgt><FinInstnId><BICFI>BNPAFRPP</BICFI></FinInstnId></CdtrAgt>
                <CdtrAcct><Id><Othr><Id>4711</Id></Othr></Id></CdtrAcct>
                </CdtTrfTxInf>""".formatted(id, amount);
    }

    /** Other spellings of the same message: in an envelope, prefixed, with a look-alike amount, and as Windows saves it. */
    public static List<String> spellings(String document) {
        return List.of(
                "<Envelope><AppHdr><MsgId>other</MsgId></AppHdr>" + document + "</Envelope>",
                document.replaceAll("<(/?)", "<$1p:").replace("xmlns=", "xmlns:p="),
                document.replace(
                        "</CdtTrfTxInf>",
                        "<SplmtryData><Envlp><IntrBkSttlmAmt Ccy=\"USD\">7</IntrBkSttlmAmt></Envlp></SplmtryData></CdtTrfTxInf>"),
                "\ufeff<?xml version=\"1.0\" encoding=\"UTF-8\"?>\r\n" + document.replace("\n", "\r\n"));
    }
}
