package ringwatch.tools.generate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.Currency;
import java.util.List;
import ringwatch.base.model.Event;

/** One CSV file of a data set. */
record Sheet(String name, String header, Blocks<String> lines) {
    static List<Sheet> all(Meridian meridian, long liveBlocks, Currency currency) {
        var sheets = new ArrayList<Sheet>();
        for (var part : Part.values()) {
            var lines = Blocks.ofRows(meridian.size(part), index -> Rows.csv(meridian.event(part, index), currency));
            sheets.add(new Sheet(part.label(), Rows.header(part), lines));
        }
        var live = Blocks.ofRows(
                liveBlocks * Meridian.BLOCK, index -> Rows.csv(new Event.Live(meridian.live(index)), currency));
        var planted = new Blocks<>(
                liveBlocks,
                block -> meridian.plants(block).stream()
                        .map(plant -> Rows.csv(plant, meridian))
                        .toList());
        sheets.add(new Sheet("live", Rows.header(Part.HISTORY), live));
        sheets.add(new Sheet("planted", Rows.PLANT_HEADER, planted));
        return sheets;
    }

    void write(Share share, Writer out) throws IOException {
        out.append(header).append('\n');
        lines.rows(share).forEach(line -> {
            try {
                out.append(line).append('\n');
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        out.flush();
    }
}
