package ringwatch.base.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class AddressesTest {
    private static final InetAddress FIRST = InetAddress.ofLiteral("127.0.0.2");
    private static final InetAddress SECOND = InetAddress.ofLiteral("127.0.0.3");

    /** It sits out the JVM's own cache, which keeps an address for 30 s and a failure for 10 s. */
    @Test
    void theLastAddressServesUntilTheNameServerHasANewOne() throws InterruptedException {
        try (var name = new TestNames.Name()) {
            var first = Addresses.of(name.host);
            assertThat(first).isNotDone();
            name.pointAt(FIRST);
            assertThat(first.join()).isEqualTo(FIRST);

            name.fail();
            while (name.questions.get() < 2) {
                assertThat(Addresses.of(name.host)).isCompletedWithValue(FIRST);
                Thread.sleep(50);
            }

            name.pointAt(SECOND);
            while (Addresses.of(name.host).resultNow().equals(FIRST)) {
                Thread.sleep(50);
            }
            assertThat(Addresses.of(name.host)).isCompletedWithValue(SECOND);
        }
    }
}
