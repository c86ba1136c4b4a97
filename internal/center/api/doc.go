// Package api serves the totals over HTTPS: queries, roll-ups, exports, the live
// feed and the dashboard. openapi.yaml specifies it, and package client calls it.
package api
