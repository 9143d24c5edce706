package ringwatch.serve.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.serve.iso.Messages;

class AcceptTest {
    @AutoClose
    private final Served served = new Served();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            application/xml, application/x-ndjson;q=0.1 | xml
            application/xml;q=0.5, application/x-ndjson | x-ndjson
            application/xml, application/x-ndjson       | x-ndjson
            application/xml;q=0                         | x-ndjson
            Text/XML ; charset=utf-8, */*               | xml
            application/xml; q=0.2, */*                 | x-ndjson
            application/xml;q=much                      | xml
            */*                                         | x-ndjson
            ,;=,;                                       | x-ndjson
            """)
    void aMessageIsAnsweredInTheTypeWithTheHighestWeight(String accept, String type) {
        var reply = served.admin.submitXml(Messages.document("M", Messages.transaction("T", "8.00")), accept);

        assertThat(reply.header("Content-Type")).startsWith("application/" + type);
    }
}
