package ringwatch.tools.bench;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import ringwatch.tools.generate.Plant;

/** The scores of a run's plants, by kind and variety. */
final class PlantScores {
    private final Map<Plant.Kind, Map<String, Score>> scores = new EnumMap<>(Plant.Kind.class);

    void add(Plant plant, boolean right, boolean stopped) {
        add(plant.kind(), plant.variety(), new Score(1, right ? 1 : 0, stopped ? 1 : 0));
    }

    private void add(Plant.Kind kind, String variety, Score score) {
        scores.computeIfAbsent(kind, _ -> new TreeMap<>()).merge(variety, score, Score::plus);
    }

    PlantScores plus(PlantScores other) {
        var both = new PlantScores();
        for (var part : List.of(scores, other.scores)) {
            part.forEach((kind, varieties) -> varieties.forEach((variety, score) -> both.add(kind, variety, score)));
        }
        return both;
    }

    Score of(Plant.Kind kind) {
        return scores.getOrDefault(kind, Map.of()).values().stream().reduce(Score.NONE, Score::plus);
    }

    /** Of those whose answer is certain. */
    Score total() {
        return scores.keySet().stream()
                .filter(Plant.Kind::hasDemands)
                .map(this::of)
                .reduce(Score.NONE, Score::plus);
    }

    List<String> lines() {
        var lines = new ArrayList<String>();
        scores.forEach((kind, varieties) -> {
            lines.add("%-12s %s".formatted(lines.isEmpty() ? "planted" : "", sentence(kind, of(kind))));
            if (varieties.size() > 1 && kind != Plant.Kind.NEAR_MISS) {
                varieties.forEach(
                        (variety, score) -> lines.add("%14s %s: %s".formatted("", variety, outcome(score, "alerted"))));
            }
        });
        return lines;
    }

    private static String sentence(Plant.Kind kind, Score score) {
        return switch (kind) {
            case RING -> outcome(score, "rings alerted");
            case NEAR_MISS -> share(score, "near misses rightly let pass");
            case MULE -> outcome(score, "payments to mules alerted");
            case NEAR_MULE -> outcome(score, "payments near mules alerted");
            case CHAIN -> outcome(score, "chains into high-risk countries alerted");
            case EVASIVE_RING -> outcome(score, "evasive rings alerted");
            case SPLIT_MONEY -> outcome(score, "cases of split money alerted");
            case LOOK_ALIKE -> outcome(score, "innocent look-alikes alerted");
        };
    }

    private static String outcome(Score score, String what) {
        return String.format(
                Locale.ROOT,
                "%s, %,d stopped (%.1f%%)",
                share(score, what),
                score.stopped(),
                100.0 * score.stopped() / score.cases());
    }

    private static String share(Score score, String what) {
        return String.format(Locale.ROOT, "%,d of %,d %s", score.right(), score.cases(), what);
    }
}
