"""Publish embedding rows to a Freshet cluster, and look them up."""
