# shellcheck shell=bash
# Sourced by the tests and the benchmark. Each function returns once its programs are there. As root on Debian it
# installs those that are missing. Elsewhere it says how to, and exits.

# The arguments are what is missing, and its Debian packages.
install_or_exit() {
  if ((EUID != 0)) || ! command -v apt-get >/dev/null; then
    echo "ringwatch: this needs $1. On Debian: sudo apt-get install ${*:2}" >&2
    exit 1
  fi
  echo "ringwatch: installing ${*:2}" >&2
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -qqy --no-install-recommends "${@:2}"
}

need_program() {
  PATH=$PATH:/usr/sbin:/sbin command -v "$1" >/dev/null || install_or_exit "$1" "$2"
}

need_c_compiler() {
  { command -v gcc >/dev/null && [[ -f /usr/include/dlfcn.h ]]; } || install_or_exit "gcc and the C headers" gcc libc6-dev
}

need_postgres() {
  command -v initdb >/dev/null || compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null ||
    install_or_exit "initdb of PostgreSQL 14 or newer on the PATH, but no running service" postgresql
}

need_chromium() {
  [[ -x /usr/bin/chromium && -x /usr/bin/chromedriver ]] ||
    install_or_exit "/usr/bin/chromium and /usr/bin/chromedriver" chromium chromium-driver
}

# The tests' S3 server. Debian has none.
need_seaweedfs() {
  local home=$HOME/.cache/ringwatch/seaweedfs
  [[ -x $home/bin/weed ]] || command -v weed >/dev/null && return
  if ! command -v micromamba >/dev/null; then
    echo "ringwatch: this needs weed of SeaweedFS 4 on the PATH, or micromamba to install it from conda-forge" >&2
    exit 1
  fi
  echo "ringwatch: installing seaweedfs into $home" >&2
  micromamba create -qy -p "$home" -c conda-forge seaweedfs
}
