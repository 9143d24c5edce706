package ringwatch.pipeline.check.trail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import ringwatch.base.loop.ManualLoop;
import ringwatch.base.loop.Nanos;
import ringwatch.base.model.Cutoff;
import ringwatch.base.model.Event;
import ringwatch.base.model.Keys;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Saved;
import ringwatch.base.model.Subject;
import ringwatch.store.MemoryDisk;
import ringwatch.tools.oracle.Oracle;

final class DeadEndsTest {
    private static final int EMPLOYEES = 40_000;
    private static final long NOW = 1_000_000;

    @Test
    void salariesThatLeadNowhereAreAskedAboutOnlyOnce() {
        var bank = payrollAfterItsScan();
        long before = bank.work();

        assertThat(bank.ring(bank.pay("SHOP", "PAYROLL", 1000, NOW))).isEmpty();
        assertThat(bank.work() - before).isLessThan(1000);
    }

    @Test
    void nextStartScansTheHubBeforeAnySearchComes() {
        var loop = new ManualLoop();
        var disk = new MemoryDisk();
        new LegCacheFiles(loop, disk, "cluster", payrollAfterItsScan().rings).start();
        loop.runFor(Nanos.seconds(10));
        var bank = payroll();
        bank.graph.announce();

        new LegCacheFiles(loop, disk, "cluster", bank.rings).start();
        loop.runFor(0);
        bank.graph.settle();
        long before = bank.work();

        assertThat(bank.ring(bank.pay("SHOP", "PAYROLL", 1000, NOW))).isEmpty();
        assertThat(bank.work() - before).isLessThan(1000);
    }

    @Test
    void salaryThatIsPassedOnAfterTheScanClosesARing() {
        var bank = payrollAfterItsScan();
        bank.pay("EMPLOYEE7", "CUSTOMER0", 1000, 500);

        assertThat(bank.ring(bank.pay("SHOP", "PAYROLL", 1000, NOW))).isPresent();
    }

    @Test
    void salaryThatArrivesAfterTheScanOfItsTimeClosesARing() {
        var bank = payrollAfterItsScan();
        bank.pay("LATECOMER", "CUSTOMER0", 1000, 500);
        bank.pay("PAYROLL", "LATECOMER", 1000, 7);

        assertThat(bank.ring(bank.pay("SHOP", "PAYROLL", 1000, NOW))).isPresent();
    }

    @Test
    void salariesThatArePassedOnTooLateAreLeftOutUntilAnEarlierLegArrives() {
        var bank = payrollAfterItsScan();
        for (int i = 0; i < 2000; i++) {
            bank.pay("EMPLOYEE" + i, "CUSTOMER0", 1000, NOW + 1);
        }
        long before = bank.work();

        assertThat(bank.ring(bank.pay("SHOP", "PAYROLL", 1000, NOW))).isEmpty();
        assertThat(bank.work() - before).isLessThan(1000);

        bank.pay("EMPLOYEE7", "CUSTOMER0", 1000, 500);
        assertThat(bank.ring(bank.pay("SHOP", "PAYROLL", 1000, NOW))).isPresent();
    }

    /** The shop's side holds the follower itself by then, and has only earlier legs left to list. */
    @Test
    void salaryWhoseFollowerTheOtherSideHasListedClosesARing() {
        var bank = payrollAfterItsScan();
        for (int i = 0; i < 300; i++) {
            bank.pay("EMPLOYEE" + i, "LANDLORD", 1000, 500);
        }
        bank.pay("EMPLOYEE300", "SHOP", 1000, NOW - 1);
        for (int i = 0; i < 20_000; i++) {
            bank.pay("FRIEND" + i, "EMPLOYEE300", 1000, 600 + i);
        }

        assertThat(bank.ring(bank.pay("SHOP", "PAYROLL", 1000, NOW))).isPresent();
    }

    @Test
    void thinnedListIsListedToItsEndOverManySlices() {
        var bank = payrollAfterItsScan();
        for (int i = 0; i < 300; i++) {
            bank.pay("EMPLOYEE" + i, i < 299 ? "LANDLORD" : "CUSTOMER0", 1000, 500);
        }

        assertThat(bank.ring(bank.pay("SHOP", "PAYROLL", 1000, NOW))).isPresent();
    }

    @Test
    void aHubIsScannedAnewOnceTheGraphHasTurnedOverAndNoRoomIsLeft() {
        var usual = DeadEnds.Limits.DEFAULT;
        var cramped = new DeadEnds.Limits(
                usual.busyEdges(), usual.listedEdges(), usual.stretchEdges(), EMPLOYEES / 2, usual.thinning());
        var bank = afterItsScan(payroll(new Bank(new Keys(1, 8), Integer.MAX_VALUE, 1, Bank.LIMITS, cramped)));
        assertThat(bank.rings.deadEnds.hubs()).hasSize(1);

        assertThat(workAfterForgetting(bank, 1)).isGreaterThan(1000);
        assertThat(bank.rings.deadEnds.hubs()).isEmpty();
    }

    @Test
    void aScanOutlastsACutoffWhileThereIsRoom() {
        assertThat(workAfterForgetting(payrollAfterItsScan(), 1)).isLessThan(1000);
    }

    @Test
    void aSearchListsNoForgottenEdges() {
        assertThat(workAfterForgetting(payroll(), 2 * EMPLOYEES - 20)).isLessThan(1000);
    }

    private static long workAfterForgetting(Bank bank, long through) {
        long position = bank.pay("A", "B", 1, 1).position();
        bank.save(new Event.Forgot(new Cutoff(position + 1, through, 0, 0, 0, 0, 0)));
        long before = bank.work();

        assertThat(bank.ring(bank.pay("SHOP", "PAYROLL", 1000, NOW))).isEmpty();
        return bank.work() - before;
    }

    /** Scans of a few edges each, which finish some notices after they start, while legs arrive in any order of time. */
    @ParameterizedTest
    @CsvSource({"50, 1000", "5, 500"})
    void agreesWithTheOracleWhileScansAreUnderway(int times, int leastRings) {
        long rings = IntStream.range(0, 300)
                .parallel()
                .mapToLong(seed -> ringsAmongScans(seed, times))
                .sum();

        assertThat(rings).isGreaterThan(leastRings);
    }

    private static long ringsAmongScans(int seed, int times) {
        var random = new SplittableRandom(seed);
        var limits = new DeadEnds.Limits(1, 2, random.nextInt(1, 6), 1000, 1);
        var bank = new Bank(new Keys(seed, 4), random.nextInt(1, 6), 1, Bank.LIMITS, limits);
        var oracle = new Oracle();
        var subjects = new ArrayList<Subject>();
        long rings = 0;
        for (int i = 0; i < 200; i++) {
            var payer = "A" + random.nextInt(random.nextBoolean() ? 2 : 40);
            var payee = "A" + random.nextInt(random.nextInt(4) == 0 ? 2 : 40);
            var newest = bank.pay(payer, payee, random.nextInt(8, 13), random.nextInt(times));
            oracle.add(new Saved(newest.position(), new Event.Live(newest.transfer())));
            subjects.add(newest);
            if (random.nextInt(3) == 0) {
                var subject = subjects.get(random.nextBoolean() ? i : random.nextInt(i + 1));
                var ring = bank.ring(subject);
                assertThat(ring.isPresent())
                        .as("seed %s, %s", seed, subject)
                        .isEqualTo(oracle.reasons(subject.position()).contains(Reason.RING));
                assertThat(ring.flatMap(evidence -> oracle.fault(subject.position(), evidence)))
                        .isEmpty();
                rings += ring.isPresent() ? 1 : 0;
            }
        }
        return rings;
    }

    /** A payroll hub and a shop, each with a crowd of its own, and nothing between them. */
    private static Bank payroll() {
        return payroll(new Bank());
    }

    private static Bank payroll(Bank bank) {
        for (int i = 0; i < EMPLOYEES; i++) {
            bank.pay("PAYROLL", "EMPLOYEE" + i, 1000, i);
            bank.pay("CUSTOMER" + i, "SHOP", 1000, 1000 + i / 2);
        }
        return bank;
    }

    private static Bank payrollAfterItsScan() {
        return afterItsScan(payroll());
    }

    private static Bank afterItsScan(Bank bank) {
        for (int notice = 0; notice < 12; notice++) {
            var subject = bank.pay("SHOP", "PAYROLL", 1000, NOW);
            assertThat(bank.ring(subject)).isEmpty();
            bank.graph.settle();
        }
        return bank;
    }
}
