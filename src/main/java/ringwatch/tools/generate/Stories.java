package ringwatch.tools.generate;

import static ringwatch.tools.generate.Episode.DAY;
import static ringwatch.tools.generate.Episode.HOUR;

import java.util.List;
import java.util.function.Consumer;

/** Frauds that split or merge money, and innocent payments that look like them. */
final class Stories {
    record Story(Plant.Kind kind, String title, Consumer<Episode> writer) {}

    static final List<Story> ALL = List.of(
            fraud("a ring whose last leg comes in halves", Stories::splitRing),
            fraud("scattered and gathered to be returned", Stories::scatterAndReturn),
            fraud("scattered and gathered to be kept", Stories::scatterAndKeep),
            fraud("ten small sums and one abroad", Stories::gatherAndSendAbroad),
            fraud("abroad in three parts", Stories::sendAbroadInParts),
            fraud("a funnel through a new account", episode -> funnel(episode, episode.newAccount, 0)),
            fraud("a funnel through an ordinary account", episode -> funnel(episode, episode.person(), 0)),
            fraud("a funnel that waits eight days", episode -> funnel(episode, episode.newAccount, 8 * DAY)),
            fraud("one sum fanned out", Stories::fanOut),
            innocent("a salary spent on rent and bills", Stories::salary),
            innocent("a shop's weekly sweep", Stories::sweep),
            innocent("a collection for a gift", episode -> collection(episode, 30)),
            innocent("a collection for a holiday", episode -> collection(episode, 400)),
            innocent("a house deposit through a parent", Stories::deposit));

    private Stories() {}

    private static Story fraud(String title, Consumer<Episode> writer) {
        return new Story(Plant.Kind.SPLIT_MONEY, title, writer);
    }

    private static Story innocent(String title, Consumer<Episode> writer) {
        return new Story(Plant.Kind.LOOK_ALIKE, title, writer);
    }

    private static long sum(Episode episode) {
        return episode.around(6000, 0.7);
    }

    private static void splitRing(Episode episode) {
        long first = episode.person();
        long payer = first;
        long amount = sum(episode);
        for (int legs = episode.between(2, 5); legs > 0; legs--) {
            long payee = episode.person();
            episode.pay(payer, payee, amount, 12 * HOUR);
            amount = episode.percent(amount, 90, 100);
            payer = payee;
        }
        episode.payInParts(payer, () -> first, amount, 2);
    }

    private static void scatterAndReturn(Episode episode) {
        long source = episode.person();
        long sink = episode.person();
        int branches = episode.between(2, 6);
        long gathered = scatter(episode, source, sink, sum(episode) / branches, branches);
        episode.skip(DAY);
        episode.pay(sink, source, episode.percent(gathered, 90, 100), 12 * HOUR);
    }

    private static void scatterAndKeep(Episode episode) {
        var _ = scatter(episode, episode.person(), episode.person(), sum(episode), episode.between(3, 6));
    }

    /** Returns what the sink gets. */
    private static long scatter(Episode episode, long source, long sink, long branch, int branches) {
        var middles = Planter.distinct(branches, episode::person);
        middles.forEach(middle -> episode.payWithin(source, middle, branch, 6 * HOUR));
        episode.skip(7 * HOUR);
        long gathered = 0;
        for (long middle : middles) {
            long amount = episode.percent(branch, 90, 100);
            episode.payWithin(middle, sink, amount, 17 * HOUR);
            gathered += amount;
        }
        return gathered;
    }

    private static void gatherAndSendAbroad(Episode episode) {
        long account = episode.person();
        for (int i = 0; i < 10; i++) {
            episode.pay(episode.person(), account, 90_000, 4 * HOUR);
        }
        episode.pay(account, episode.personAbroad(), 890_000, 12 * HOUR);
    }

    private static void sendAbroadInParts(Episode episode) {
        long account = episode.person();
        long payee = episode.personAbroad();
        long amount = sum(episode);
        episode.pay(episode.person(), account, amount, HOUR);
        episode.payInParts(account, () -> payee, episode.percent(amount, 90, 100), 3);
    }

    private static void funnel(Episode episode, long account, long pauseMicros) {
        long gathered = 0;
        for (int victims = episode.between(4, 20); victims > 0; victims--) {
            long amount = episode.around(400, 0.8);
            episode.payWithin(episode.person(), account, amount, 2 * DAY);
            gathered += amount;
        }
        episode.skip(2 * DAY + pauseMicros);
        episode.payInParts(account, episode::person, episode.percent(gathered, 90, 100), episode.between(1, 3));
    }

    private static void fanOut(Episode episode) {
        long amount = sum(episode);
        episode.pay(episode.person(), episode.newAccount, amount, HOUR);
        episode.payInParts(
                episode.newAccount, episode::person, episode.percent(amount, 90, 100), episode.between(4, 10));
    }

    private static void salary(Episode episode) {
        long earner = episode.person();
        long landlord = episode.person();
        long wage = episode.around(2500, 0.4);
        long rent = episode.percent(wage, 30, 55);
        long saved = episode.percent(wage, 10, 30);
        for (int month = 0; month < 4; month++) {
            episode.skip(29 * DAY);
            episode.pay(Population.PAYROLL_HUB, earner, wage, HOUR);
            episode.pay(earner, landlord, rent, 12 * HOUR);
            for (int bill = 0; bill < 3; bill++) {
                episode.pay(earner, episode.merchant(), episode.percent(wage, 2, 8), 6 * HOUR);
            }
            episode.pay(earner, episode.newAccount, saved, 12 * HOUR);
        }
    }

    private static void sweep(Episode episode) {
        long owner = episode.person();
        int sales = episode.between(8, 15);
        for (int week = 0; week < 3; week++) {
            long takings = 0;
            for (int sale = 0; sale < sales; sale++) {
                long amount = episode.around(250, 0.8);
                episode.payWithin(episode.person(), episode.newAccount, amount, 6 * DAY);
                takings += amount;
            }
            episode.skip(6 * DAY);
            episode.pay(episode.newAccount, owner, episode.percent(takings, 90, 100), HOUR);
            episode.skip(DAY);
        }
    }

    private static void collection(Episode episode, int usualShare) {
        long collector = episode.person();
        long share = episode.around(usualShare, 0.5);
        long micros = episode.between(1, 10) * DAY;
        int friends = episode.between(4, 12);
        for (int i = 0; i < friends; i++) {
            episode.payWithin(episode.person(), collector, share, micros);
        }
        episode.skip(micros);
        long payee = episode.between(0, 1) == 0 ? episode.merchant() : episode.person();
        episode.pay(collector, payee, friends * share, 2 * DAY);
    }

    private static void deposit(Episode episode) {
        long buyer = episode.person();
        long parent = episode.person();
        long gift = episode.around(15_000, 0.6);
        long savings = episode.around(10_000, 0.6);
        episode.pay(episode.person(), parent, gift, HOUR);
        episode.pay(parent, buyer, gift, DAY);
        episode.pay(episode.person(), buyer, savings, DAY);
        episode.pay(buyer, episode.newAccount, gift + savings, DAY);
    }
}
