# docs/kubernetes.md creates the Secrets and the ConfigMap that these pods need, and names the image.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: septet-system
resources: [namespace.yaml, mirror-pods.yaml, controller.yaml, controller-rbac.yaml, cert-manager.yaml, agent.yaml, relay.yaml]
patches:
  - path: pod-defaults.yaml
    target: {group: apps}
