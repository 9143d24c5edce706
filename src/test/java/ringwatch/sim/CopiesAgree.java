package ringwatch.sim;

import static ringwatch.sim.Checker.require;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import ringwatch.base.model.Keys;
import ringwatch.store.FactKey;
import ringwatch.store.Table;

/** In the end each node holds exactly the edges of its shards, and the copies of a shard hold the same facts. Since both are compared as stored, all that is forgotten must be erased. */
record CopiesAgree(Witness witness, List<Host> hosts, Keys keys) implements Checker {
    @Override
    public void atEnd() {
        var copies = witness.placement().copies();
        for (int shard = 0; shard < copies.size(); shard++) {
            for (var table : Table.values()) {
                // Which alerts may open a case is only a hint, and depends on when a copy started.
                if (table != Table.CASE_FEED) {
                    compare(shard, table, copies.get(shard));
                }
            }
        }
        for (var host : hosts) {
            var shards = witness.placement().shardsOf(host.id);
            long due = witness.byPosition.tailMap(witness.cutoff.edges() + 1).values().stream()
                    .map(Witness.First::transfer)
                    .filter(transfer -> transfer.isLeg())
                    .flatMap(transfer -> List.of(transfer.payer(), transfer.payee()).stream())
                    .filter(account -> shards.get(keys.shard(account)))
                    .count();
            var status = host.status().orElseThrow();
            require(status.edges() == due, "A node holds each edge of its shards once", status, due);
        }
    }

    private void compare(int shard, Table table, List<Integer> nodes) {
        var held = nodes.stream().map(node -> facts(node, shard, table)).toList();
        require(
                held.stream().allMatch(held.getFirst()::equals),
                "The copies of a shard hold the same facts",
                table + " of shard " + shard + " on " + nodes,
                held.stream().map(List::size).toList());
    }

    private List<ByteBuffer> facts(int node, int shard, Table table) {
        var all = new ArrayList<ByteBuffer>();
        hosts.get(node).drive.facts.scan(shard, table, FactKey.NONE, FactKey.NONE, (key, value) -> {
            all.add(ByteBuffer.wrap(key));
            return all.add(ByteBuffer.wrap(value));
        });
        return all;
    }
}
