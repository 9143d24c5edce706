# shellcheck shell=bash
# Sourced by the launcher and the test command. Exports JAVA_HOME for Java 25 or newer, or says how to get it and exits.

# The argument is the program that the installation must have: java to run, javac to build.
find_java() {
  local home on_path
  on_path=$(readlink -f "$(command -v "$1")" 2>/dev/null) || true
  for home in "${JAVA_HOME:-}" "${on_path%/bin/*}" /usr/lib/jvm/*25* /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $home/bin/$1 ]] && grep -Eqs '^JAVA_VERSION="(2[5-9]|[3-9][0-9])[."-]' "$home/release"; then
      export JAVA_HOME=$home
      return
    fi
  done
  cat >&2 <<'TEXT'
ringwatch: JDK 25 was not found. Install it, or set JAVA_HOME to where it is:
  Debian 13, Ubuntu:  sudo apt-get install openjdk-25-jdk-headless
  Fedora, RHEL:       sudo dnf install java-25-openjdk-devel
  any Linux:          https://adoptium.net/temurin/releases/?version=25
TEXT
  exit 1
}

need_maven() {
  command -v mvn >/dev/null && return
  echo "ringwatch: building needs Maven 3.8 or newer. Install it, for example with: sudo apt-get install maven" >&2
  exit 1
}
