#!/bin/sh
# Gives a bank a token, submits a transfer with it, and reads the transfer back.
# Usage: examples/curl.sh URL ADMIN_TOKEN_FILE
# For a cluster with TLS, set CURL_CA_BUNDLE to its authority.pem.
set -eu
url=${1:?Usage: examples/curl.sh URL ADMIN_TOKEN_FILE}

# The token goes in through a pipe, since other users can read a command line.
call() {
    token=$1
    path=$2
    shift 2
    printf 'Authorization: Bearer %s' "$token" | curl --silent --show-error --fail-with-body --header @- "$@" "$url$path"
}

created=$(call "$(cat "$2")" /v1/tokens --json '{"name":"curl-bank","role":"bank"}')
bank=$(printf '%s' "$created" | sed 's/.*"token":"\([^"]*\)".*/\1/')

# Sending a transfer again is always safe, so curl may retry a 429 or a 504.
call "$bank" /v1/transfers --retry 5 --json '{"id":"T1","payer":"ALICE","payee":"BOB","amount":"120.50"}'
call "$bank" /v1/transfers/T1
