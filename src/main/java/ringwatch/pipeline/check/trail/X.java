package ringwatch.pipeline.check.trail;
import java.util.*;
import ringwatch.store.Edges;
final class X {
    static final boolean TRACE = Boolean.getBoolean("trace");
    static StringBuilder log;
    static final class V {
        final String name; final Map<String, Integer> m = new HashMap<>(); final long[] n = new long[4];
        V(String s) { name = s; for (var kv : s.split(",")) if (kv.contains("=")) m.put(kv.split("=")[0], Integer.parseInt(kv.split("=")[1])); }
    }
    static final V[] VS = Arrays.stream(System.getProperty("v", "").split("/")).map(s -> new V(System.getProperty("all", "") + "," + s)).toArray(V[]::new);
    static V v = VS[0];
    static int p(String n, int d) { return v.m.getOrDefault(n, d); }
    static final boolean FROZEN = VS.length > 1;
    static Edges graph; static java.util.function.LongFunction<ringwatch.base.model.Transfer> transfers; static final it.unimi.dsi.fastutil.longs.LongOpenHashSet hubs = new it.unimi.dsi.fastutil.longs.LongOpenHashSet();
    static long payroll; static boolean[] tag = {false};
    static final boolean WARM = System.getProperty("save") != null;
    static final long[] N = new long[16];
    static final ringwatch.base.wire.Sealed<LegCacheFiles.Content> S = new ringwatch.base.wire.Sealed<>(LegCacheFiles.Content.class, 1);
    static void load(LegCache c) { try { var d = System.getProperty("load"); if (d != null) for (int p = 0; p < 512; p++) c.add(S.open(java.nio.file.Files.readAllBytes(java.nio.file.Path.of(d, "" + p))).get().legs()); } catch (java.io.IOException e) { throw new RuntimeException(e); } }
    static void save(LegCache c) { System.out.println("known " + c.legs(false).size() + " " + Arrays.toString(N)); Arrays.fill(N, 0); try { var d = System.getProperty("save"); if (d != null) for (int p = 0; p < 512; p++) { new java.io.File(d).mkdirs(); java.nio.file.Files.write(java.nio.file.Path.of(d, "" + p), S.seal(new LegCacheFiles.Content("", c.page(p)))); } } catch (java.io.IOException e) { throw new RuntimeException(e); } }
    static final int FREE = i("free", 2048);
    static int i(String n, int d) { return Integer.getInteger(n, d); }
    static void round(List<Probe> probes, List<Edges.Slice> slices, long fw, long bw) {
        var m = new TreeMap<String, long[]>();
        for (int i = 0; i < probes.size(); i++) {
            var t = probes.get(i).trail();
            var c = m.computeIfAbsent("" + t.heading.name().charAt(0) + t.legs + t.stage.name().toLowerCase().charAt(0) + (t.isProbed() ? "'" : ""), _ -> new long[3]);
            c[0]++; c[1] += slices.get(i).edges().length / 4; c[2] += slices.get(i).remaining();
        }
        log.append(" [f" + fw + " b" + bw + "]");
        m.forEach((k, c) -> log.append(" " + k + ":" + c[0] + ">" + c[1] + (c[2] > 0 ? "+" + c[2] : "")));
        log.append("\n     ");
    }
}
