apiVersion: v1
kind: Namespace
metadata:
  name: septet-system
  labels: {pod-security.kubernetes.io/enforce: restricted}
