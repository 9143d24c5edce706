package ringwatch.serve.iso;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static javax.xml.XMLConstants.W3C_XML_SCHEMA_NS_URI;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.w3c.dom.Element;

/** What is read and what is answered, against each version's ISO schema. */
@Tag("samples")
class SchemasTest {
    private static final Path SCHEMAS = Path.of("../shared/samples/xsd");
    private static final int FIRST_WITH_UETR = 8;
    private static final Set<Part> CAME_WITH_UETR = Set.of(Part.UETR, Part.PAYER_BRANCH_LEI, Part.PAYEE_BRANCH_LEI);
    private static final Set<Part> OF_HEADER =
            Set.of(Part.MESSAGE_ID, Part.CREATED, Part.COUNT, Part.CONTROL_SUM, Part.TOTAL);

    static List<Integer> versions() throws IOException {
        try (var files = Files.list(SCHEMAS)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.startsWith("pacs.008.001."))
                    .map(name -> Integer.valueOf(name.split("\\.", -1)[3]))
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("versions")
    void eachValueIsReadWhereTheVersionHasIt(int version) throws Exception {
        var allowed = paths(version);
        var found = new HashMap<String, Boolean>();
        for (var part : Part.values()) {
            if (part != Part.CURRENCY && (!CAME_WITH_UETR.contains(part) || version >= FIRST_WITH_UETR)) {
                // A value that has moved has a part for each of its places.
                found.merge(
                        part.name().replace("NESTED_", ""),
                        fullPaths(part).anyMatch(allowed::contains),
                        Boolean::logicalOr);
            }
        }

        assertThat(found)
                .allSatisfy((part, isFound) -> assertThat(isFound).as(part).isTrue());
        assertThat(allowed).contains("CdtTrfTxInf/IntrBkSttlmAmt/@Ccy");
    }

    @Test
    void eachPathThatIsReadIsInSomeVersion() throws Exception {
        var allowed = new TreeSet<String>();
        for (int version : versions()) {
            allowed.addAll(paths(version));
        }

        assertThat(Stream.of(Part.values()).flatMap(SchemasTest::fullPaths).filter(path -> !allowed.contains(path)))
                .isEmpty();
    }

    @Test
    void theReportOnEachVersionIsValidWithAllReferencesAndEachStatus() throws Exception {
        var transaction = Messages.transaction("T1", "1")
                .replace("<PmtId>", "<PmtId><InstrId>I1</InstrId>")
                .replace("</PmtId>", "<UETR>8a562c67-ca16-48ba-b074-65581be6f011</UETR></PmtId>");
        for (int version = 2; version <= versions().getLast(); version++) {
            var message = Messages.document("M", transaction).replace("001.08", "001.%02d".formatted(version));
            var report = SamplesTest.read(message.getBytes(UTF_8));

            assertThat(report.version()).isEqualTo(version);
            for (var code : Status.Code.values()) {
                SamplesTest.validate(report, new Status(code, "undecided", "a reason ".repeat(30)));
            }
        }
    }

    private static Stream<String> fullPaths(Part part) {
        var parent = OF_HEADER.contains(part) ? "GrpHdr/" : "CdtTrfTxInf/";
        return part.paths().stream().map(parent::concat);
    }

    /** Of each value that may come once in a header or a transaction. */
    private static Set<String> paths(int version) throws Exception {
        var schema = DocumentBuilderFactory.newDefaultNSInstance()
                .newDocumentBuilder()
                .parse(SCHEMAS.resolve("pacs.008.001.%02d.xsd".formatted(version))
                        .toFile())
                .getDocumentElement();
        var types = new HashMap<String, Element>();
        below(schema, "complexType").forEach(type -> types.put(type.getAttribute("name"), type));
        var paths = new TreeSet<String>();
        var message = types.get("FIToFICustomerCreditTransferV%02d".formatted(version));
        below(requireNonNull(message), "element").forEach(it -> collect(it, "", types, paths));
        return paths;
    }

    private static void collect(Element element, String parent, Map<String, Element> types, Set<String> paths) {
        var path = parent + element.getAttribute("name");
        var type = types.get(element.getAttribute("type"));
        if (type == null || below(type, "element").isEmpty()) {
            paths.add(path);
        }
        if (type != null) {
            below(type, "attribute").forEach(it -> paths.add(path + "/@" + it.getAttribute("name")));
            below(type, "element").stream()
                    .filter(it -> Set.of("", "1").contains(it.getAttribute("maxOccurs")))
                    .forEach(it -> collect(it, path + "/", types, paths));
        }
    }

    private static List<Element> below(Element parent, String name) {
        var nodes = parent.getElementsByTagNameNS(W3C_XML_SCHEMA_NS_URI, name);
        return IntStream.range(0, nodes.getLength())
                .mapToObj(i -> (Element) nodes.item(i))
                .toList();
    }
}
