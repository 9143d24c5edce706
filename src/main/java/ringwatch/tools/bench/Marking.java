package ringwatch.tools.bench;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import ringwatch.base.model.Reason;
import ringwatch.base.model.Rules;
import ringwatch.tools.audit.Faults;
import ringwatch.tools.audit.Reasons;
import ringwatch.tools.generate.Leg;
import ringwatch.tools.generate.Meridian;
import ringwatch.tools.generate.Plant;

/** Marks every answer of a finished run: against its alerts, against its resend, and against what was planted. */
record Marking(Answers answers, Rules rules, boolean forgetsEdges, Faults wrong) {
    void checkAlertsMatchRows() {
        answers.decided().forEach(turn -> {
            int missing = Reasons.missingAlerts(answers.reasons(turn), answers.alerted(turn));
            int surplus = Reasons.surplusAlerts(answers.reasons(turn), answers.alerted(turn));
            wrong.unless(missing == 0, () -> answers.describe(turn) + " has no alert for " + Reasons.list(missing));
            wrong.unless(
                    surplus == 0,
                    () -> answers.describe(turn) + " has an alert but no reason for " + Reasons.list(surplus));
        });
    }

    void checkResends() {
        for (int turn = Meridian.BLOCK - 1; turn < answers.schedule.turns(); turn += Meridian.BLOCK) {
            int first = answers.firstSending(turn);
            if (answers.isDecided(turn) && answers.isDecided(first)) {
                wrong.unless(
                        answers.position(turn) == answers.position(first)
                                && answers.reasons(turn) == answers.reasons(first),
                        () -> answers.describe(first) + " got another row when it was sent again");
            }
        }
    }

    /** Goes by alerts, which are owed even where the row says {@code timeout}. */
    PlantScores scorePlants() {
        var scores = new PlantScores();
        plants().filter(plant -> isWhole(plant) && isWithinRules(plant)).forEach(plant -> {
            var demands = plant.demands(index -> answers.position(answers.schedule.turn(index)));
            if (!plant.kind().hasDemands()) {
                scoreFreely(plant, scores);
            } else if (!demands.isEmpty()) {
                scores.add(
                        plant,
                        demands.stream().allMatch(demand -> isMet(demand, plant)),
                        demands.stream().anyMatch(demand -> demand.holds() && isStrong(demand)));
            }
        });
        return scores;
    }

    Innocents countInnocents() {
        var innocents = new Innocents();
        answers.decided()
                .filter(turn -> !answers.meridian.isPlanted(answers.schedule.liveIndex(turn)))
                .forEach(turn -> innocents.add(
                        answers.alerted(turn),
                        Reasons.has(answers.reasons(turn), Reason.TIMEOUT),
                        rules.reasonRules()));
        return innocents;
    }

    /** Its last payment comes hours after the others, so one that overtook any of them is left out. */
    private void scoreFreely(Plant plant, PlantScores scores) {
        var turns = plant.liveIndexes().stream().map(answers.schedule::turn).toList();
        if (turns.stream().allMatch(turn -> answers.position(turn) <= answers.position(turns.getLast()))) {
            int alerted = turns.stream().mapToInt(answers::alerted).reduce(0, (some, more) -> some | more);
            var reason = plant.kind().reason();
            scores.add(
                    plant,
                    Reasons.has(alerted, reason),
                    turns.stream().anyMatch(turn -> Reasons.has(Reasons.strong(answers.alerted(turn)), reason)));
        }
    }

    private Stream<Plant> plants() {
        return IntStream.range(0, Math.ceilDiv(answers.schedule.turns(), Meridian.BLOCK))
                .mapToLong(ownBlock -> answers.schedule.liveIndex(ownBlock * Meridian.BLOCK) / Meridian.BLOCK)
                .mapToObj(answers.meridian::plants)
                .flatMap(List::stream);
    }

    private boolean isStrong(Plant.Demand demand) {
        return Reasons.has(Reasons.strong(answers.alerted(answers.schedule.turn(demand.liveIndex()))), demand.reason());
    }

    private boolean isMet(Plant.Demand demand, Plant plant) {
        int turn = answers.schedule.turn(demand.liveIndex());
        boolean met = Reasons.has(answers.alerted(turn), demand.reason()) == demand.holds();
        wrong.unless(
                met,
                () -> answers.describe(turn) + (demand.holds() ? " must" : " must not") + " give "
                        + demand.reason().label() + " (" + plant.shape() + ")");
        return met;
    }

    private boolean isWhole(Plant plant) {
        return plant.liveIndexes().stream().allMatch(index -> answers.isDecided(answers.schedule.turn(index)));
    }

    /** Stricter rules than the default let some plants pass. */
    private boolean isWithinRules(Plant plant) {
        var legs = plant.liveIndexes().stream().map(answers.meridian::liveLeg).toList();
        LongSummaryStatistics times = legs.stream().mapToLong(Leg::timeMicros).summaryStatistics();
        long spanMicros = times.getMax() - times.getMin();
        return switch (plant.kind()) {
            case RING, EVASIVE_RING ->
                spanMicros <= rules.ringWindowMicros()
                        && !(rules.ringSkipsExempt() && legs.stream().anyMatch(leg -> leg.payer() < Meridian.HUBS));
            case CHAIN -> spanMicros <= rules.flowWindowMicros() && rules.flowMinLegs() == Rules.DEFAULT.flowMinLegs();
            // The steps to a mule may be transfers of the history.
            case NEAR_MULE -> !forgetsEdges;
            case NEAR_MISS, MULE, SPLIT_MONEY, LOOK_ALIKE -> true;
        };
    }
}
