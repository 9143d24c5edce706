# A null that the source cannot make

One run of the simulator's tests failed twice in the ring search, with a `NullPointerException` on a list that had been made
by `new` three lines earlier. One of the two was the test that a seed replays exactly. The same seeds passed in the next
JVM. So the fault lay outside the simulation, and on a real node it would have ended the process.

`RingSearch.absorb` makes two lists and picks one with `?:`. That pointed to C2's `ReduceAllocationMerges`, which removes such
allocations and has to make them again when compiled code falls back to the interpreter. This program has the same shape:

```java
import java.util.*;

public class M {
    static int sink;

    static void extend(int[] edges, List<Integer> into) {
        for (int edge : edges) if (edge > 0) into.add(edge);
    }

    static void advance(List<Integer> list) {
        sink += list.size();
    }

    static void absorb(boolean[] sides, int[] edges) {
        var a = new ArrayList<Integer>();
        var b = new ArrayList<Integer>();
        for (int i = 0; i < sides.length; i++) extend(edges, sides[i] ? a : b);
        advance(a);
        advance(b);
    }

    public static void main(String[] args) {
        boolean[][] sides = {{true, false}, {false, true}, {true}, {false}};
        int[] none = {}, negative = {-1};
        for (int i = 0; i < 400_000; i++) absorb(sides[i & 3], (i & 4) == 0 ? none : negative);
        for (var some : sides) absorb(some, new int[] {1});
    }
}
```

On Temurin 25.0.3+9, `java -Xbatch M` throws the same exception at the first edge after a long run of none. With
`-XX:+UnlockDiagnosticVMOptions -XX:-ReduceAllocationMerges` it does not. A long run of searches that find no edge is ordinary traffic.

Rewriting that one method would leave every other such choice exposed, those in libraries too. So the launcher, the nodes that
`up` starts, and the tests all turn the optimisation off. What that costs in speed was not measured.
