#!/usr/bin/env bash
# Usage: scripts/test-clients.sh HANDOFF_BINARY [SUITE...]
# Tests the TypeScript client, the Solidity light client and the relayer. Needs Node.js 20.19 or later.
#   lint, unit        the linters, and the tests on vectors and mock nodes
#   cluster, relayer  against devnets of HANDOFF_BINARY
#   deployment        the alert rules, the dashboard, and devnets behind nginx and in Chromium; needs those two and Prometheus
# Without a SUITE, it runs `npm ci` and `npm run build`, and then every suite but `deployment`.
# With one, those two commands must have run.
set -euo pipefail

suites=("${@:2}")
# shellcheck source=scripts/export-binary.sh
source "$(dirname "$0")/export-binary.sh" "${1:-}"

if ((${#suites[@]} == 0)); then
  npm ci --ignore-scripts
  npm run build
  suites=(lint unit cluster relayer)
fi
for suite in "${suites[@]}"; do
  case $suite in
    lint) npm run lint ;;
    unit) npm test ;;
    deployment)
      promtool test rules deploy/test/alerts.yml
      npm run test:deployment
      ;;
    *) npm run "test:$suite" ;;
  esac
done
