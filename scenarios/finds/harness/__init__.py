"""Runs a cluster of unchanged fogsum processes for the scripts in the parent directory."""
