apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: septet-controller}
rules:
  - {apiGroups: [""], resources: [pods, services], verbs: [list, watch]}
  - {apiGroups: [""], resources: [namespaces], verbs: [get]}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [septet-trust, septet-trust-rsa], verbs: [list, watch, patch]}
  - {apiGroups: [""], resources: [events], verbs: [create, patch]}
  - {apiGroups: [certificates.k8s.io], resources: [podcertificaterequests], verbs: [list, watch]}
  - {apiGroups: [certificates.k8s.io], resources: [podcertificaterequests/status], verbs: [patch]}
  - {apiGroups: [certificates.k8s.io], resources: [clustertrustbundles], resourceNames: ["septet.internal:pod:roots", "septet.internal:pod-rsa:roots"], verbs: [create, patch]}
  - {apiGroups: [certificates.k8s.io], resources: [signers], resourceNames: [septet.internal/pod, septet.internal/pod-rsa], verbs: [sign, attest]}
  - {apiGroups: [cert-manager.io], resources: [certificaterequests], verbs: [list, watch]}
  - {apiGroups: [cert-manager.io], resources: [certificaterequests/status, certificates/status], verbs: [patch]}
  - {apiGroups: [cert-manager.io], resources: [certificates], verbs: [get]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: septet-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: septet-controller}
subjects: [{kind: ServiceAccount, name: septet-controller}]
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: septet-controller}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: septet-controller}
rules:
  # The token and the host keys.
  - {apiGroups: [""], resources: [secrets], resourceNames: [septet-controller], verbs: [get, update]}
  - {apiGroups: [""], resources: [configmaps], resourceNames: [septet-shares], verbs: [get, patch]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], resourceNames: [septet-controller], verbs: [get, update]}
  # RBAC cannot restrict this verb to a name.
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: septet-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: septet-controller}
subjects: [{kind: ServiceAccount, name: septet-controller}]
