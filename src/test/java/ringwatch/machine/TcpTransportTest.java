package ringwatch.machine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import ringwatch.cli.FreePorts;
import ringwatch.config.Blueprint;
import ringwatch.model.Member;

@Timeout(30)
class TcpTransportTest {
    private static final UUID CLUSTER = new UUID(0, 1);

    private final FreePorts ports;
    private final Member lower;
    private final Member higher;

    TcpTransportTest() throws IOException {
        ports = new FreePorts(3);
        lower = member(0, 0);
        higher = member(1, 1);
    }

    @AfterEach
    void releasePorts() throws IOException {
        ports.close();
    }

    /** A node listens long before it has read its ledger, and the others call it all that time. */
    @Test
    void answersOnAConnectionThatCameBeforeItKnewTheCaller() throws InterruptedException {
        try (var caller = new TcpTransport(CLUSTER, lower, Optional.empty());
                var starting = new TcpTransport(CLUSTER, higher, Optional.empty())) {
            caller.meet(List.of(higher));
            assertThat(reaches(caller, higher, starting)).isTrue();

            // Nobody listens at this address, so no other connection can carry the answer.
            starting.meet(List.of(member(0, 2)));

            assertThat(reaches(starting, lower, caller)).isTrue();
        }
    }

    @Test
    void twoNodesFindEachOtherAgainWhicheverRestarts() throws InterruptedException {
        for (var staying : List.of(lower, higher)) {
            var restarting = staying.equals(lower) ? higher : lower;
            try (var stays = new TcpTransport(CLUSTER, staying, Optional.empty())) {
                stays.meet(List.of(restarting));
                for (int start = 0; start < 3; start++) {
                    try (var restarts = new TcpTransport(CLUSTER, restarting, Optional.empty())) {
                        restarts.meet(List.of(staying));
                        assertThat(reaches(restarts, staying, stays)).isTrue();
                        assertThat(reaches(stays, restarting, restarts)).isTrue();
                    }
                }
            }
        }
    }

    private Member member(int id, int place) {
        return new Member(id, "127.0.0.1", ports.base() + place * Blueprint.PORTS_PER_NODE, true);
    }

    private static boolean reaches(TcpTransport from, Member to, TcpTransport at) throws InterruptedException {
        var heard = new Semaphore(0);
        at.listen((_, _) -> heard.release());
        for (int attempt = 0; attempt < 1000; attempt++) {
            from.send(to.id(), new byte[1]);
            if (heard.tryAcquire(10, MILLISECONDS)) {
                return true;
            }
        }
        return false;
    }
}
