package ringwatch.tools.bench;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import ringwatch.tools.command.Failure;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** Carries a client's report to where the clients' are merged. It is JSON with the report's own fields, for the same release to read. */
final class ReportFile {
    private static final JsonMapper JSON = JsonMapper.builder()
            .changeDefaultVisibility(visible -> visible.withVisibility(PropertyAccessor.ALL, Visibility.NONE)
                    .withFieldVisibility(Visibility.ANY)
                    .withCreatorVisibility(Visibility.ANY))
            .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .addModule(new SimpleModule()
                    .addSerializer(Histogram.class, new HistogramWriter())
                    .addDeserializer(Histogram.class, new HistogramReader()))
            .build();

    private ReportFile() {}

    static void write(Report report, Path file) throws IOException {
        Files.write(file, JSON.writeValueAsBytes(report));
    }

    static Report read(Path file) throws IOException {
        try {
            return JSON.readValue(Files.readAllBytes(file), Report.class);
        } catch (JacksonException e) {
            throw new Failure(file + " is not what `bench --report` of this release writes: " + e.getOriginalMessage());
        }
    }

    private static final class HistogramWriter extends ValueSerializer<Histogram> {
        @Override
        public void serialize(Histogram histogram, JsonGenerator json, SerializationContext context) {
            var bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            json.writeBinary(bytes.array(), 0, histogram.encodeIntoCompressedByteBuffer(bytes));
        }
    }

    private static final class HistogramReader extends ValueDeserializer<Histogram> {
        @Override
        public Histogram deserialize(JsonParser json, DeserializationContext context) {
            try {
                return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(json.getBinaryValue()), 0);
            } catch (DataFormatException e) {
                return context.reportInputMismatch(Histogram.class, "a histogram is damaged");
            }
        }
    }
}
