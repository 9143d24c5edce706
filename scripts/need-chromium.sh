# shellcheck shell=bash
# Sourced by commands that test the console in a browser. As root on Debian it installs one that is missing.

need_chromium() {
  if [[ -x /usr/bin/chromium && -x /usr/bin/chromedriver ]]; then
    return
  fi
  if ((EUID != 0)) || ! command -v apt-get >/dev/null; then
    echo "ringwatch: the console's tests need /usr/bin/chromium and /usr/bin/chromedriver." >&2
    echo "  Debian:  sudo apt-get install chromium chromium-driver" >&2
    exit 1
  fi
  echo "ringwatch: installing Chromium" >&2
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -qqy --no-install-recommends chromium chromium-driver
}
