# shellcheck shell=bash
# Sourced by the test command and CI. Runs parts of the checks side by side, and says how long each took.

parts=()

# Runs a command, with the first argument in front of each line that it prints.
# Its time, and its last lines if it fails, also go to the file that $summary may name.
part() {
  local name=$1 began=$SECONDS status=0 output verdict=
  output=$(mktemp)
  "${@:2}" </dev/null 2>&1 | sed -u "s/^/$name: /" | tee "$output" || status=$?
  if ((status)); then
    verdict='FAILED: '
    tail -n 20 "$output" | cut -c 1-300 >>"${summary:-/dev/null}"
  fi
  rm "$output"
  echo "$verdict$name: began at $began s, took $((SECONDS - began)) s, and ended with status $status" | tee -a "${summary:-/dev/null}"
  return "$status"
}

# Starts a command in the background, for await_parts to wait for.
beside() {
  "$@" &
  parts+=($!)
}

# Only under beside. Runs a command on those of this process's cores that a slice such as 0:8 names.
on_cores() {
  local chosen self=$BASHPID
  chosen=$(python3 -c "import os; print(*sorted(os.sched_getaffinity(0))[$1], sep=',')")
  taskset -cp "$chosen" "$self" >/dev/null
  "${@:2}"
}

# Fails if any part did, once all have ended.
await_parts() {
  local pid status=0
  for pid in "${parts[@]}"; do
    wait "$pid" || status=$?
  done
  parts=()
  return "$status"
}
