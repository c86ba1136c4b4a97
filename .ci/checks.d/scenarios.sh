# shellcheck shell=bash
shellcheck --external-sources scenarios/*/*.sh
