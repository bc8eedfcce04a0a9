# cert-manager approves a request only if the kind of its issuer exists. No object of the kind is needed.
apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: septetissuers.septet.internal}
spec:
  group: septet.internal
  scope: Cluster
  names: {kind: SeptetIssuer, plural: septetissuers}
  versions:
    - {name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object}}}
---
# Remove this binding if another approver, such as approver-policy, decides.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: septet-cert-manager-approver}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: septet-cert-manager-approver}
subjects: [{kind: ServiceAccount, name: cert-manager, namespace: cert-manager}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: septet-cert-manager-approver}
rules:
  - {apiGroups: [cert-manager.io], resources: [signers], resourceNames: [septetissuers.septet.internal/septet, septetissuers.septet.internal/septet-rsa], verbs: [approve]}
