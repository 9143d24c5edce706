package ringwatch.base.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.ZoneId;
import java.util.Currency;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** As a node reads them, from JSON or XML, in a cluster whose clocks change. */
class TimesTest {
    private static final EventParser IN_BERLIN =
            new EventParser(Currency.getInstance("EUR"), ZoneId.of("Europe/Berlin"));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2026-06-13T19:05:00.000+0000",
                "2026-06-13T21:05:00+02",
                "2026-06-13 19:05:00,0 UTC",
                "2026-06-13 21:05",
                "2026/6/13 15:05 America/New_York",
                "20260613T190500Z",
                "13.06.2026 21:05 CEST",
                "13/06/2026 21:05",
                "6/13/2026 9:05 PM",
                "13 Jun 2026 21:05 GMT+02:00",
                "June 13, 2026 9:05 PM",
                "2026-06-13T21:05+02:00[Europe/Berlin]"
            })
    void theSpellingsOfAFileAreRead(String time) {
        assertThat(read(time, "")).isEqualTo("2026-06-13T19:05:00.000000Z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2026-10-25T02:00:00               | ''               | twice
            2026-10-25T02:59:59.999999        | ''               | twice
            25 Oct 2026 02:30 Europe/Paris    | ''               | twice
            2026-11-01T01:30:00               | America/New_York | twice
            01/02/2026 10:00                  | ''               | day or the month
            2026-06-13 10:00 IST              | ''               | several
            2026-06-13 10:00 CET              | ''               | did not keep
            2026-06-13T10:00:00               | -300             | time_zone
            """)
    void whatCouldBeTwoInstantsIsRefused(String time, String zone, String cause) {
        assertThatThrownBy(() -> read(time, zone)).isInstanceOf(BadInput.class).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource({
        "2026-10-25T01:59:59, '', 2026-10-24T23:59:59",
        "2026-10-25T03:00:00, '', 2026-10-25T02:00:00",
        "2026-10-25T02:30:00+0100, Asia/Tokyo, 2026-10-25T01:30:00",
        "2026-10-25T02:30:00, CEST, 2026-10-25T00:30:00",
        "2026-10-25T02:30:00, UTC, 2026-10-25T02:30:00"
    })
    void aroundThatHourOrWithAnOffsetItIsOne(String time, String zone, String utc) {
        assertThat(read(time, zone)).isEqualTo(utc + ".000000Z");
    }

    @Test
    @Timeout(value = 5, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aLongTextIsRefusedAtOnce() {
        assertThatThrownBy(() -> read("2026-06-13 21:05" + " ".repeat(1 << 20) + "x", ""))
                .isInstanceOf(BadInput.class);
    }

    @Test
    void aResendOfThatHourIsReadAsItWasSaved() {
        var saved = IN_BERLIN.transferWithAnyNames(row("2026-10-25T02:30:00", ""), "");

        assertThat(Times.format(saved.orElseThrow().timeMicros())).isEqualTo("2026-10-25T00:30:00.000000Z");
    }

    private static String read(String time, String zone) {
        return Times.format(IN_BERLIN.transfer(row(time, zone)).timeMicros());
    }

    private static Fields row(String time, String zone) {
        return Map.of("id", "T", "payer", "A", "payee", "B", "amount", "5", "time", time, "time_zone", zone)::get;
    }
}
