apiVersion: v2
name: coframe
description: The nodes of one region of a Coframe pool, or one site
type: application
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.31.0-0"
