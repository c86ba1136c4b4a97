# shellcheck shell=bash
# Checks the types, lint rules and formatting of the dashboard.
npm run --prefix internal/center/api/dashboard --silent check
