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
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import ringwatch.KnownBug;
import ringwatch.base.input.BadInput;
import ringwatch.base.input.Times;

class ClearingFilesTest {
    private static final String FIRST = document("M1", transaction("", "1"), transaction("", "2"));
    private static final String ENCRYPTED = "<EncryptedData xmlns='http://www.w3.org/2001/04/xmlenc#'>"
            + "<CipherData><CipherValue>q83v</CipherValue></CipherData></EncryptedData>";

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
    void soIsOneThatTheEnvelopeHoldsAsText() {
        for (var text : List.of(
                "<![CDATA[" + FIRST + "]]>",
                "<![CDATA[<p:CdtTrf]]><![CDATA[TxInf/>]]>",
                FIRST.replace("<", "&lt;"),
                "  " + Base64.getEncoder().encodeToString(FIRST.getBytes(UTF_8)))) {
            assertIsNamed(text);
        }
    }

    @Test
    void soIsOneThatIsPacked() throws IOException {
        var gzipped = new ByteArrayOutputStream();
        var zipped = new ByteArrayOutputStream();
        try (var gzip = new GZIPOutputStream(gzipped);
                var zip = new ZipOutputStream(zipped)) {
            gzip.write(FIRST.getBytes(UTF_8));
            zip.putNextEntry(new ZipEntry("payments.xml"));
            zip.write(FIRST.getBytes(UTF_8));
        }

        assertIsNamed(Base64.getMimeEncoder().encodeToString(gzipped.toByteArray()));
        assertIsNamed(Base64.getMimeEncoder().encodeToString(zipped.toByteArray()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soIsOneThatIsDeflated(boolean isRaw) throws IOException {
        try (var deflater = new Deflater(Deflater.BEST_COMPRESSION, isRaw);
                var packed = new DeflaterInputStream(new ByteArrayInputStream(FIRST.getBytes(UTF_8)), deflater)) {
            assertIsNamed(Base64.getMimeEncoder().encodeToString(packed.readAllBytes()));
        }
    }

    @Test
    void soIsOneInBase64HoweverItStarts() {
        assertIsNamed(base64("\n<Envelope><AppHdr/>" + FIRST + "</Envelope>"));
        assertIsNamed(Base64.getEncoder().encodeToString(FIRST.getBytes(UTF_16)));
    }

    @Test
    void soIsOneThatIsWrappedTwice() {
        for (var inner : List.of(base64(FIRST), FIRST.replace("<", "&lt;"), "<Pad/>".repeat(20_000) + FIRST)) {
            assertIsNamed(base64("<?xml version='1.0'?><Inner>" + inner + "</Inner>"));
        }
    }

    @Test
    void soIsOneUnderXmlEncryption() {
        assertIsNamed(ENCRYPTED);
        assertIsNamed(base64(ENCRYPTED));
        assertIsNamed(base64("<Content xmlns='http://docs.oasis-open.org/bdxr/ns/XHE/1'>" + ENCRYPTED + "</Content>"));
    }

    @Test
    void soIsOneInTheBase64OfUrls() {
        for (var gap : List.of("", " ", "  ")) {
            var document = "<?xml version='1.0'" + gap + "?>" + FIRST;
            assertIsNamed(Base64.getUrlEncoder().encodeToString(document.getBytes(UTF_8)));
        }
    }

    @Test
    void aTokenIsNoMessage() {
        var assertion = "<?xml version='1.0'?><Assertion><Issuer>A bank</Issuer><Sig>" + "MIIB".repeat(500)
                + "</Sig></Assertion>";
        for (var token : List.of(
                base64(assertion),
                "<EncryptedAssertion xmlns='urn:oasis:names:tc:SAML:2.0:assertion'>" + ENCRYPTED
                        + "</EncryptedAssertion>")) {
            assertThat(transactions("<File><Token>" + token + "</Token>" + FIRST + "</File>"))
                    .hasSize(2);
        }
    }

    private static String base64(String text) {
        return Base64.getMimeEncoder().encodeToString(text.getBytes(UTF_8));
    }

    @Test
    @KnownBug("A message that an envelope holds as bare encrypted bytes gets no line")
    void soIsOneThatIsEncrypted() throws GeneralSecurityException {
        var cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(
                Cipher.ENCRYPT_MODE, new SecretKeySpec(new byte[16], "AES"), new GCMParameterSpec(128, new byte[12]));

        assertIsNamed(Base64.getEncoder().encodeToString(cipher.doFinal(FIRST.getBytes(UTF_8))));
    }

    private static void assertIsNamed(String body) {
        var items = transactions("<File><Body>" + body + "</Body>" + FIRST + "</File>");

        assertThat(items).as(body).hasSize(3);
        assertThatThrownBy(() -> items.getLast().get("id")).hasMessageStartingWith("Body at line 1: not read");
    }

    @ParameterizedTest
    @ValueSource(strings = {"<NbOfTxs>3</NbOfTxs>", "<NbOfTxs>2</NbOfTxs><CtrlSum>30</CtrlSum>"})
    @KnownBug("A pacs.008's count and control sum are not checked")
    void aMessageWithLessThanItsHeaderStatesDoesNotPassInSilence(String totals) {
        assertThatThrownBy(() -> read(FIRST.replace("<NbOfTxs>2</NbOfTxs>", totals)))
                .isInstanceOf(BadInput.class);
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
