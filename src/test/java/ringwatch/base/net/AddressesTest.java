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
            var destination = new Destination(name.host);
            var first = destination.address();
            assertThat(first).isNotDone();
            name.pointAt(FIRST);
            assertThat(first.join()).isEqualTo(FIRST);

            name.fail();
            while (name.questions.get() < 2) {
                assertThat(destination.address()).isCompletedWithValue(FIRST);
                Thread.sleep(50);
            }

            name.pointAt(SECOND);
            while (destination.address().resultNow().equals(FIRST)) {
                Thread.sleep(50);
            }
            assertThat(destination.address()).isCompletedWithValue(SECOND);
        }
    }

    @Test
    void aCallerTriesEachAddressAndKeepsToTheOneThatAnswers() {
        try (var name = new TestNames.Name()) {
            name.pointAt(FIRST, SECOND);
            var destination = new Destination(name.host);
            assertThat(destination.address().join()).isEqualTo(FIRST);

            assertThat(destination.movesOn()).isTrue();
            assertThat(destination.address().join()).isEqualTo(SECOND);
            destination.onReached();
            assertThat(destination.address().join()).isEqualTo(SECOND);

            assertThat(destination.movesOn()).isTrue();
            assertThat(destination.address().join()).isEqualTo(FIRST);
            assertThat(destination.movesOn()).as("one is left to try").isFalse();
        }
    }

    @Test
    void aNodeListensOnTheAddressThatItsMachineHas() {
        try (var name = new TestNames.Name()) {
            name.pointAt(InetAddress.ofLiteral("192.0.2.1"), SECOND);

            assertThat(Addresses.own(name.host)).isEqualTo(SECOND);
        }
    }
}
