apiVersion: v2
name: freshet
description: One site of a Freshet cluster, which is either the training site or a region.
# `make dist` replaces this with the checkout's version.
version: 0.1.0
# For a disruption budget that lets unready hosts go.
kubeVersion: ">=1.31.0-0"
