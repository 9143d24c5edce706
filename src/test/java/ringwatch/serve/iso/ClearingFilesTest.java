package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static ringwatch.serve.iso.Messages.document;
import static ringwatch.serve.iso.Messages.transaction;
import static ringwatch.serve.iso.Pacs008ReaderTest.read;
import static ringwatch.serve.iso.Pacs008ReaderTest.transactions;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.DeflaterInputStream;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Times;

class ClearingFilesTest {
    private static final String FIRST = document("M1", transaction("", "1"), transaction("", "2"));

    @Test
    void eachMessageIsReadUnderItsOwnHeader() {
        var second = document("M2", transaction("", "3")).replace("10:00:00", "11:00:00");

        assertThat(read("<File>" + FIRST + second + "</File>"))
                .map(it -> it.id() + " " + Times.format(it.timeMicros()))
                .containsExactly(
                        "M1:1 2027-01-05T10:00:00.000000Z",
                        "M1:2 2027-01-05T10:00:00.000001Z",
                        "M2:1 2027-01-05T11:00:00.000000Z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <PmtRtr><GrpHdr><MsgId>R1</MsgId></GrpHdr><TxInf/></PmtRtr>                            | PmtRtr R1
            <PmtRtr><SplmtryData>%s</SplmtryData></PmtRtr>                                         | PmtRtr
            <Batch><FIToFIPmtStsRptS2><GrpHdr/></FIToFIPmtStsRptS2></Batch>                        | FIToFIPmtStsRptS2
            <ClmNonRct><Assgnmt/></ClmNonRct>                                                      | ClmNonRct
            <Document xmlns="urn:iso:std:iso:20022:tech:xsd:admi.004.001.02"><SysEvtNtfctn/></Document> | SysEvtNtfctn
            <FICdtTrf><CdtTrfTxInf/></FICdtTrf>                                                    | FICdtTrf
            <FIToFICstmrCdtTrf><GrpHdr><MsgId>M0</MsgId></GrpHdr></FIToFICstmrCdtTrf>              | FIToFICstmrCdtTrf M0
            <CdtTrfTxInf/>                                                                         | File
            """)
    void aMessageThatIsNotReadIsNamedAfterTheTransactions(String other, String name) {
        var items = transactions("<File>" + other.replace("%s", FIRST) + FIRST + "</File>");

        assertThat(items).hasSize(3);
        assertThatThrownBy(() -> items.getLast().get("id")).hasMessageStartingWith(name + " at line 1: not read");
    }

    @Test
    void soIsAnyLongTextOfTheEnvelopeWhateverItsCode() throws IOException, GeneralSecurityException {
        var plain = FIRST.getBytes(UTF_8);
        var cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                Cipher.ENCRYPT_MODE, new SecretKeySpec(new byte[16], "AES"), new GCMParameterSpec(128, new byte[12]));
        try (var deflated = new DeflaterInputStream(new ByteArrayInputStream(plain))) {
            Stream.of(plain, FIRST.getBytes(UTF_16), deflated.readAllBytes(), cipher.doFinal(plain))
                    .map(Base64.getMimeEncoder()::encodeToString)
                    .forEach(ClearingFilesTest::assertIsNamed);
        }
        assertIsNamed("<![CDATA[" + FIRST + "]]>");
        assertIsNamed(FIRST.replace("<", "&lt;"));
        assertIsNamed(HexFormat.of().formatHex(plain));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <Body>%s</Body>       | <Line>%2$s</Line>                          | 76
            <FileHdr>%s</FileHdr> | <L%1$d>%2$s</L%1$d>                        | 64
            <Body>%s</Body>       | <Part><No>%d</No><Data>%s</Data></Part>    | 256
            %s                    | <Part data="%2$s"/>                        | 200
            """)
    void soIsOneThatIsCutIntoPieces(String around, String piece, int chars) {
        var code = Base64.getEncoder().encodeToString(FIRST.getBytes(UTF_8));
        var pieces = new StringBuilder();
        for (int at = 0; at < code.length(); at += chars) {
            pieces.append(piece.formatted(at / chars, code.substring(at, Math.min(code.length(), at + chars))));
        }

        var items = transactions("<File>" + around.formatted(pieces) + FIRST + "</File>");

        assertThat(items).hasSize(3);
        assertThatThrownBy(() -> items.getLast().get("id")).hasMessageContaining("not read");
    }

    @Test
    void listsOfIdsAndWhatStandsBeforeEachMessageAreNoPieces() {
        var references = "<Ref>8a562c67-ca16-48ba-b074-65581be6f011</Ref>".repeat(50);
        var described = "<Meta>" + "m".repeat(200) + "</Meta>" + FIRST;

        assertThat(transactions("<File>" + references + described.repeat(3)
                        + ("<Item>" + described + "</Item>").repeat(3) + "</File>"))
                .hasSize(12);
    }

    @Test
    void anEnvelopesValueMayHave256CharactersBesideItsSpaces() {
        assertThat(transactions("<File><Body>" + "a ".repeat(256) + "</Body>" + FIRST + "</File>"))
                .hasSize(2);
        assertIsNamed("a".repeat(128) + "<Gap/>" + "a".repeat(129));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <Header><Security><Token>%s</Token></Security></Header>                   | 2
            <AppHdr><Sgntr>%s</Sgntr></AppHdr>                                        | 2
            <Signature><SignatureValue>%s</SignatureValue></Signature>                | 2
            <Signature><KeyInfo><X509Certificate>%s</X509Certificate></KeyInfo></Signature> | 2
            <TechnicalHeader><Token>%s</Token></TechnicalHeader>                      | 2
            <FileHdr><Certificate>%s</Certificate></FileHdr>                          | 2
            <Signature>%s</Signature>                                                 | 2
            <Signature><Object>%s</Object></Signature>                                | 3
            <EncryptedData><CipherData><CipherValue>%s</CipherValue></CipherData></EncryptedData> | 3
            <Part content="%s"/>                                                      | 3
            <FileHdr><Payload>%s</Payload></FileHdr>                                  | 3
            <Header>%s</Header>                                                       | 3
            """)
    void onlySignaturesAndAHeadersCredentialsMayHoldMore(String element, int lines) {
        assertThat(transactions("<File>" + element.formatted("MIIB".repeat(500)) + FIRST + "</File>"))
                .hasSize(lines);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "<?xml version='1.0'?>", "\ufeff<?xml version='1.0' encoding='utf-8'?>\r\n"})
    void documentsMayLieEndToEnd(String start) {
        var second = document("M2", transaction("", "3"));

        for (var gap : List.of("", "\r\n")) {
            assertThat(read(start + FIRST + gap + start + second + gap))
                    .isEqualTo(read("<File>" + FIRST + second + "</File>"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-8"})
    void soMayFilesThatEachBeginWithAByteOrderMark(String encoding) {
        var second = document("M2\ufeff", transaction("", "3"));
        var declaration = "<?xml version='1.0' encoding='" + encoding.replaceAll("[LB]E", "") + "'?>";

        for (var start : List.of("\ufeff", "\ufeff" + declaration)) {
            for (var gap : List.of("", "\r\n", " ".repeat(9_000))) {
                var joined = (start + FIRST + gap + start + second + gap).getBytes(Charset.forName(encoding));
                assertThat(idsIn(joined)).containsExactly("M1:1", "M1:2", "M2\ufeff:1");
            }
        }
    }

    private static List<String> idsIn(byte[] file) {
        var ids = new ArrayList<String>();
        Pacs008Reader.read(new ByteArrayInputStream(file), Messages.PARSER, item -> ids.add(item.get("id")));
        return ids;
    }

    @Test
    void aLaterDocumentIsNotReadInAnotherOnesEncoding() {
        var latin = "<?xml version='1.0' encoding='ISO-8859-1'?>" + FIRST;
        var usual = "<?xml version='1.0'?>" + FIRST;

        assertThat(read(latin + latin)).hasSize(4);
        for (var joined : List.of(latin + usual, usual + latin, latin + FIRST)) {
            assertThatThrownBy(() -> read(joined)).isInstanceOf(BadInput.class).hasMessageContaining("encoding");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"<Document>", "junk", "<!DOCTYPE a><a/>"})
    void whatFollowsADocumentMustBeOne(String rest) {
        assertThatThrownBy(() -> read(FIRST + rest)).isInstanceOf(BadInput.class);
    }

    private static void assertIsNamed(String body) {
        var items = transactions("<File><Body>" + body + "</Body>" + FIRST + "</File>");

        assertThat(items).as(body).hasSize(3);
        assertThatThrownBy(() -> items.getLast().get("id")).hasMessageStartingWith("Body at line 1: not read");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <NbOfTxs>3</NbOfTxs>                        | short; the message at line 1 has NbOfTxs 3, and its transactions come to 2
            <NbOfTxs>1</NbOfTxs><CtrlSum>3.01</CtrlSum> | short; the message at line 1 has CtrlSum 3.01, and its transactions come to 3
            <TtlIntrBkSttlmAmt>2</TtlIntrBkSttlmAmt>    | wrong; the message at line 1 has TtlIntrBkSttlmAmt 2, and its transactions come to 3
            <NbOfTxs>1e999999999</NbOfTxs>              | wrong; the message at line 1 has NbOfTxs that is no number, and its transactions come to 2
            <NbOfTxs>002</NbOfTxs><CtrlSum>3.00</CtrlSum> |
            """)
    void aHeadersTotalsAreComparedWithItsTransactions(String totals, String mismatch) {
        var message = FIRST.replace("<NbOfTxs>2</NbOfTxs>", totals);

        var summary = Pacs008Reader.read(bytes(message + FIRST), Messages.PARSER, _ -> true, _ -> {});

        assertThat(Totals.Mismatch.worstOf(summary.mismatches()).map(Totals.Mismatch::text))
                .isEqualTo(Optional.ofNullable(mismatch));
        assertThat(read(message)).isEqualTo(read(FIRST));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <PmtRtr><GrpHdr>%s</GrpHdr><TxInf><RtrdIntrBkSttlmAmt>5</RtrdIntrBkSttlmAmt></TxInf></PmtRtr>
            <FIToFIPmtCxlReq><CtrlData>%s</CtrlData><Undrlyg><TxInf><OrgnlIntrBkSttlmAmt>5</OrgnlIntrBkSttlmAmt></TxInf></Undrlyg></FIToFIPmtCxlReq>
            """)
    void soAreThoseOfReturnsAndRecalls(String message) {
        var right = message.formatted("<NbOfTxs>1</NbOfTxs><CtrlSum>5</CtrlSum>");
        var tooHigh = message.formatted("<NbOfTxs>2</NbOfTxs><CtrlSum>6</CtrlSum>");

        assertThat(FollowUpReader.read(bytes(right + tooHigh), _ -> {}))
                .containsExactly(
                        new Totals.Mismatch(1, "NbOfTxs", true, "2", "1"),
                        new Totals.Mismatch(1, "CtrlSum", true, "6", "5"));
    }

    private static ByteArrayInputStream bytes(String xml) {
        return new ByteArrayInputStream(xml.getBytes(UTF_8));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<File><Note><![CDATA[<b>Each GrpHdr</b> is signed]]></Note><Sgntr>MIIBPD94bWw=</Sgntr>%s</File>",
                "<File><Sgntr>H4sIrRXbxvyHCLrUHdyN</Sgntr><Dgst>UEsDBRXbxvyHCLrUHdyN</Dgst><Ref>H4sI</Ref>%s</File>",
                "<File><GrpHdr><MsgId>F</MsgId></GrpHdr>%s</File>",
                "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:head.002.001.01'><Xchg><Pyld>%s</Pyld></Xchg></Document>",
                "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08'><AppHdr/><Body>%s</Body><Sgntr/></Document>"
            })
    void anEnvelopeIsNoMessage(String envelope) {
        assertThat(read(envelope.formatted(FIRST))).isEqualTo(read(FIRST));
    }
}
