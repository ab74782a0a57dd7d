apiVersion: v2
name: baton
description: Serves models as pipelines whose stages can join, leave or die in mid-generation.
version: 0.1.0
kubeVersion: ">=1.31.0-0"
