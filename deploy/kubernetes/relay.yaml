# Hosts verify what a relay sends, so it runs on any node. It registers its pod's address.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: septet-relay}
spec:
  replicas: 3
  podManagementPolicy: Parallel
  serviceName: septet-relay
  selector: {matchLabels: {app.kubernetes.io/name: septet-relay}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: septet-relay}
    spec:
      serviceAccountName: septet-relay
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector: {matchLabels: {app.kubernetes.io/name: septet-relay}}
      initContainers:
        - name: join
          args: [join, --secret=septet-relay, --name=$(CLUSTER)-$(POD_NAME), --datacenter=$(DATACENTER)]
      containers:
        - name: septet
          command: [septet, relay, "--listen=:7750", "--status-listen=:7751"]
          ports:
            - {name: relay, containerPort: 7750}
            - {name: http, containerPort: 7751}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: septet-relay}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: {matchLabels: {app.kubernetes.io/name: septet-relay}}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: septet-relay}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: septet-relay}
rules:
  # The token and the host keys.
  - {apiGroups: [""], resources: [secrets], resourceNames: [septet-relay], verbs: [get, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: septet-relay}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: septet-relay}
subjects: [{kind: ServiceAccount, name: septet-relay}]
