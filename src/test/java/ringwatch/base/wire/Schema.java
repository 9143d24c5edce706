package ringwatch.base.wire;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import ringwatch.cluster.reads.Question;

/**
 * The layouts of some types in one format, as text that can be pinned.
 *
 * @param roots the types that are written whole: a stored one under its name, and a message under its {@link WireId}
 * @param shapes of each type that is not plain: what it is, and then its parts as {@code name:type}
 */
record Schema(Map<String, String> roots, Map<String, List<String>> shapes) {
    private static final String ROOT = " is ";
    private static final String SHAPE = " = ";

    /** All that has a codec in a field, all messages, and the answers to all questions. */
    static Map<String, Class<?>> rootsOfProgram() {
        var roots = new TreeMap<String, Class<?>>();
        var code = new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("ringwatch");
        for (Class<?> type : code.stream().map(JavaClass::reflect).toList()) {
            for (var field : type.getDeclaredFields()) {
                Stream.of(Codec.class, Sealed.class)
                        .flatMap(holder -> argumentOf(holder, field.getGenericType()))
                        .forEach(stored -> roots.put(nameOf(stored), stored));
            }
            var id = type.getAnnotation(WireId.class);
            if (id != null) {
                roots.put("message-" + id.value(), type);
                answersTo(type).forEach(answer -> roots.put("answer-" + id.value(), answer));
            }
        }
        return roots;
    }

    static Schema of(Map<String, Class<?>> roots, int format) {
        var schema = new Schema(new TreeMap<>(), new TreeMap<>());
        roots.forEach((name, type) -> schema.roots.put(name, schema.describe(type, format)));
        return schema;
    }

    static Schema parse(String text) {
        var schema = new Schema(new TreeMap<>(), new TreeMap<>());
        text.lines().forEach(line -> {
            var words = List.of(line.split(" "));
            if (line.contains(ROOT)) {
                schema.roots.put(words.getFirst(), words.getLast());
            } else {
                schema.shapes.put(words.getFirst(), words.subList(2, words.size()));
            }
        });
        return schema;
    }

    String text() {
        var lines = new ArrayList<String>();
        roots.forEach((name, type) -> lines.add(name + ROOT + type));
        shapes.forEach((type, shape) -> lines.add(type + SHAPE + String.join(" ", shape)));
        return lines.stream().collect(Collectors.joining("\n", "", "\n"));
    }

    /** How the other lays out this one's roots differently. A new name changes no byte, unless it was another part's. */
    Set<String> brokenBy(Schema other) {
        var faults = new TreeSet<String>();
        roots.forEach((name, type) -> {
            var now = other.roots.get(name);
            if (now == null) {
                faults.add("Nothing reads " + name + ". If it has moved, change its name before the word 'is'");
            } else {
                compare(name, type, other, now, faults);
            }
        });
        return faults;
    }

    private void compare(String where, String type, Schema other, String otherType, Set<String> faults) {
        var shape = shapes.get(bare(type));
        var otherShape = other.shapes.get(bare(otherType));
        if (shape == null || otherShape == null || !marks(type).equals(marks(otherType))) {
            if (!type.equals(otherType)) {
                faults.add(where + " was " + type + ", and is " + otherType);
            }
        } else if (shape.size() != otherShape.size() || !shape.getFirst().equals(otherShape.getFirst())) {
            faults.add(bare(otherType) + " was " + namesIn(shape) + ", and is " + namesIn(otherShape)
                    + ". Mark what is new with @Since, and remove nothing");
        } else {
            for (int i = 1; i < shape.size(); i++) {
                var name = namesIn(shape).get(i);
                int place = namesIn(otherShape).indexOf(name);
                if (place >= 0 && place != i) {
                    faults.add(bare(otherType) + "." + name + " has changed its place");
                }
                compare(bare(otherType) + "." + name, typeIn(shape.get(i)), other, typeIn(otherShape.get(i)), faults);
            }
        }
    }

    /** A list is marked with a star, and what may be null with a question mark. */
    private String describe(Type generic, int format) {
        if (generic instanceof ParameterizedType list) {
            return describe(list.getActualTypeArguments()[0], format) + "*";
        }
        var type = (Class<?>) generic;
        var shape = new ArrayList<String>();
        if (type.isRecord()) {
            shape.add("record");
            Declared.components(type, format)
                    .forEach(part -> shape.add(part.getName() + ":" + describe(part.getGenericType(), format)
                            + (Declared.isOptional(part) ? "?" : "")));
        } else if (type.isEnum()) {
            shape.add("enum");
            Declared.constants(type, format).forEach(constant -> shape.add(constant.getName()));
        } else if (type.isSealed()) {
            shape.add("oneof");
            Declared.kinds(type, format)
                    .forEach(kind -> shape.add(kind.getSimpleName() + ":" + describe(kind, format)));
        }
        if (!shape.isEmpty()) {
            shapes.put(nameOf(type), shape);
        }
        return nameOf(type);
    }

    private static Stream<Class<?>> answersTo(Class<?> type) {
        return Stream.concat(
                Arrays.stream(type.getGenericInterfaces()).flatMap(parent -> argumentOf(Question.class, parent)),
                Arrays.stream(type.getInterfaces()).flatMap(Schema::answersTo));
    }

    private static Stream<Class<?>> argumentOf(Class<?> generic, Type type) {
        return type instanceof ParameterizedType use
                        && generic.isAssignableFrom((Class<?>) use.getRawType())
                        && use.getActualTypeArguments()[0] instanceof Class<?> argument
                ? Stream.of(argument)
                : Stream.empty();
    }

    private static String nameOf(Class<?> type) {
        return type.getTypeName().replaceFirst("^(ringwatch|java\\.lang)\\.", "");
    }

    private static List<String> namesIn(List<String> shape) {
        return shape.stream().map(part -> part.replaceFirst(":.*", "")).toList();
    }

    private static String typeIn(String part) {
        return part.replaceFirst("[^:]*:?", "");
    }

    private static String bare(String type) {
        return type.replaceAll("[*?]", "");
    }

    private static String marks(String type) {
        return type.substring(bare(type).length());
    }
}
