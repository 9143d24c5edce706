# shellcheck shell=bash
# Sourced by commands that start a PostgreSQL of their own. As root on Debian it installs one that is missing.

need_postgres() {
  if command -v initdb >/dev/null || compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null; then
    return
  fi
  if ((EUID == 0)) && command -v apt-get >/dev/null; then
    echo "ringwatch: installing PostgreSQL" >&2
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -qqy --no-install-recommends postgresql
    return
  fi
  cat >&2 <<'TEXT'
ringwatch: this needs PostgreSQL's server programs, version 14 or newer. No service has to run. Install them:
  Debian, Ubuntu:  sudo apt-get install postgresql
  Fedora, RHEL:    sudo dnf install postgresql-server
  elsewhere:       put the folder that has initdb on the PATH
TEXT
  exit 1
}
