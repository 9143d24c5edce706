# shellcheck shell=bash
# For the scripts beside it: starts five nodes on this machine, loads and warms them, and removes them when the script ends.

ringwatch=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../ringwatch

# plan_cluster SEED SCALE. Sets `workload` to the options that name the cluster and its data.
plan_cluster() {
  nodes_from=${NODES_FROM:-$ringwatch}
  work=$(mktemp -d "${TMPDIR:-/var/tmp}/ringwatch-bench.XXXXXX")
  workload=(--dir "$work/cluster" --seed "$1" --scale "$2")
  trap '"$nodes_from" down --dir "$work/cluster" >&2 || true; rm -rf "$work"' EXIT

  # The client shares the machine, and its compilers would take the nodes' cores.
  export RINGWATCH_JAVA_OPTS=${RINGWATCH_JAVA_OPTS:--XX:CICompilerCount=4}
}

# start_cluster SEED SCALE. Also sets `load_seconds`.
start_cluster() {
  plan_cluster "$@"
  "$nodes_from" up --dir "$work/cluster" --base-port "${BASE_PORT:-7400}" >&2
  local began=$SECONDS
  "$nodes_from" generate "${workload[@]}" >&2
  # shellcheck disable=SC2034 # For the caller.
  load_seconds=$((SECONDS - began))

  echo "Warming the nodes, whose compilers take several cores at first. This run does not count." >&2
  "$ringwatch" bench "${workload[@]}" --rate $((300 * $(nproc))) --warm-up 20 --seconds 20 --approvals 0 >&2 || true
}
